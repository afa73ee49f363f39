#include "audit/overlay_file_system.hpp"

#include <gmock/gmock.h>

#include "net/host.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

Bytes read_file(FileSystem& file_system, const std::filesystem::path& path) {
  Bytes bytes(100, 0xff);
  bytes.resize(file_system.open_file(path, OpenMode::read_only)->read_at(0, bytes));
  return bytes;
}

class OverlayFileSystemTest : public testing::Test {
 protected:
  OverlayFileSystemTest() { base.open_file(path, OpenMode::read_write_create)->write_at(0, Bytes{1, 2, 3, 4}); }

  void TearDown() override {
    EXPECT_THAT(base.list_directory(directory.get_path()), ElementsAre("stored"));
    EXPECT_THAT(read_file(base, path), ElementsAre(1, 2, 3, 4));
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "stored";
  FileSystem& base = get_native_file_system();
  OverlayFileSystem overlay{base};
};

TEST_F(OverlayFileSystemTest, ReadsSeeWritesAndTruncations) {
  const std::unique_ptr<File> file = overlay.open_file(path, OpenMode::read_write_create);
  file->write_at(1, Bytes{7, 8});
  EXPECT_THAT(read_file(overlay, path), ElementsAre(1, 7, 8, 4));
  file->truncate(2);
  file->write_at(5, Bytes{9});
  EXPECT_THAT(read_file(overlay, path), ElementsAre(1, 7, 0, 0, 0, 9));
  Bytes part(2);
  EXPECT_EQ(file->read_at(4, part), 2);
  EXPECT_THAT(part, ElementsAre(0, 9));
  EXPECT_EQ(file->read_at(7, part), 0);
}

TEST_F(OverlayFileSystemTest, ListingsSeeCreationsRenamesAndRemovals) {
  const std::filesystem::path subdirectory = directory.get_path() / "outer" / "inner";
  overlay.create_directories(subdirectory);
  overlay.rename_file(path, subdirectory / "moved");
  overlay.open_file(subdirectory / "new", OpenMode::read_write_create);
  EXPECT_THAT(overlay.list_directory(directory.get_path()), ElementsAre("outer"));
  EXPECT_THAT(overlay.list_directory(subdirectory), ElementsAre("moved", "new"));
  EXPECT_THAT(read_file(overlay, subdirectory / "moved"), ElementsAre(1, 2, 3, 4));
  overlay.remove_file(subdirectory / "moved");
  EXPECT_FALSE(overlay.exists(subdirectory / "moved"));
  EXPECT_THROW(overlay.open_file(path, OpenMode::read_only), IoError);
}

}  // namespace
}  // namespace proofledger
