#include "consensus/voting_record.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/assert.hpp"
#include "base/hex.hpp"

// Records alternate between two slots. A slot holds two copies in separate blocks, written together and synced once.
// Every sector has its own checksum and the record's sequence number. A write that was synced leaves one sequence
// number in its slot, so an older one beside it proves that the write was torn and that no signature left under it.
// Without such proof, an unreadable slot may have held the newest record, and the file counts as an empty disk.
//
// So does a restored copy: a record that does not name the SequenceMarker beside it, or is older than that marker.
// And so does the record of a superseded directory, whose StartId is not the key's.
//
// A lock proof that does not fit into its slot is synced to that slot's overflow area first.

namespace proofledger {
namespace {

constexpr HashDomain checksum_domain("proofledger voting record");
constexpr uint32_t format_version = 4;
/// Has no marker, locked_block, locked_rank or locked_links. The first write replaces it.
constexpr uint32_t unmarked_format_version = 3;
constexpr const char* marker_directory_name = "voting-sequence";
constexpr const char* file_name = "voting-record";
constexpr size_t sector_size = 512;
constexpr size_t sectors_per_copy = 8;
constexpr size_t copy_count = 2;
constexpr size_t slot_count = 2;
constexpr size_t slot_size = copy_count * sectors_per_copy * sector_size;
/// Upper bound of an encoded Payload without the lock's signer bitmap and the locked_links.
constexpr size_t fixed_size_max = 1024;
/// Of each slot's overflow area. The areas follow the slots.
constexpr size_t overflow_size = 65536;

using SectorData = std::array<uint8_t, sector_size - sizeof(Hash) - sizeof(uint32_t) - sizeof(uint64_t)>;

static_assert(fixed_size_max + member_count_max / 8 <= sectors_per_copy * sizeof(SectorData));
static_assert(fixed_size_max + member_count_max / 8 + locked_link_count_max * sizeof(BlockLink) +
                  producer_count_max * sizeof(CustodyAttestation) <=
              overflow_size);

/// The framing that later format versions must keep.
struct Sector {
  Hash checksum;
  uint32_t format_version = 0;
  uint64_t sequence = 0;
  SectorData data{};
};

/// A LockProof without its generation, which follows at the end of the payload.
struct StoredLockProof {
  QuorumCertificate justify;
  LinkedBlock block;
  std::vector<CustodyAttestation> attestations;
};

struct Payload {
  Hash chain_id;
  PublicKey identity_key;
  /// Its lock_proof is not encoded.
  VotingRecord record;
  /// Nothing in unmarked_format_version.
  std::optional<InodeIdentity> marker_identity;
  // In records of earlier versions, the zero padding reads as empty values of the remaining fields.
  std::vector<ViewRequest> view_requests;
  /// Its justify is zero if it equals record.lock.
  std::optional<StoredLockProof> lock_proof;
  /// Set instead of lock_proof if that is in the overflow area.
  std::optional<Hash> overflow_checksum;
  uint64_t lock_proof_generation = 0;
};

/// Calls `visit_field` for each field that `version` stores, in the order of the file.
void visit_payload(auto& payload, uint32_t version, const auto& visit_field) {
  const auto visit_fields = [&](auto&... fields) { (visit_field(fields), ...); };
  auto& record = payload.record;
  visit_fields(payload.chain_id, payload.identity_key, record.view, record.leader_incarnation, record.lock,
               record.last_vote_rank, record.last_vote_tip);
  if (version == unmarked_format_version) return;
  visit_fields(record.locked_block, record.locked_rank, record.locked_links, payload.marker_identity,
               payload.view_requests, payload.lock_proof, payload.overflow_checksum, payload.lock_proof_generation,
               record.custody_generation_min);
}

struct EncodedPayload {
  Bytes data;
  /// Empty if `data` has the lock proof, or there is none.
  Bytes overflow;
};

struct Slot {
  /// Of all intact sectors.
  std::set<uint64_t> sequences;
  /// The data with the highest sequence number, if each of its sectors is intact in some copy.
  std::optional<Bytes> data;
  uint32_t data_format_version = 0;

  uint64_t get_sequence() const { return sequences.empty() ? 0 : *sequences.rbegin(); }
};

/// `index` is the position of the sector in its copy.
Hash compute_checksum(const Sector& sector, uint64_t index) {
  return hash_values(checksum_domain, sector.format_version, sector.sequence, index, sector.data);
}

Result<Slot> decode_slot(ByteSpan bytes, const std::string& path) {
  Slot slot;
  std::vector<Sector> newest_sectors(sectors_per_copy);
  Reader reader(bytes);
  for (size_t position = 0; position < copy_count * sectors_per_copy; ++position) {
    const size_t index = position % sectors_per_copy;
    const auto sector = reader.read<Sector>();
    if (sector.checksum != compute_checksum(sector, index)) continue;
    if (sector.format_version != format_version && sector.format_version != unmarked_format_version) {
      return make_error("format_version_unknown", "{} has format version {}, expected {}", path, sector.format_version,
                        format_version);
    }
    slot.sequences.insert(sector.sequence);
    if (sector.sequence > newest_sectors[index].sequence) newest_sectors[index] = sector;
  }
  Writer data;
  for (const Sector& sector : newest_sectors) {
    if (sector.sequence == 0 || sector.sequence != slot.get_sequence()) return slot;
    data.write(sector.data);
  }
  slot.data = std::move(data).take_bytes();
  slot.data_format_version = newest_sectors.front().format_version;
  return slot;
}

std::optional<Payload> decode_payload(const Slot& slot) {
  // A record of an earlier version may fill its slot.
  Bytes data = *slot.data;
  data.resize(data.size() + fixed_size_max);
  Reader reader(data);
  Payload payload;
  visit_payload(payload, slot.data_format_version, [&](auto& field) { reader.read(field); });
  VotingRecord& record = payload.record;
  if (slot.data_format_version == unmarked_format_version) {
    record.locked_block = record.lock.vote.tip;
    record.locked_rank = record.lock.vote.rank;
  }
  if (payload.lock_proof && payload.lock_proof->justify == QuorumCertificate{})
    payload.lock_proof->justify = record.lock;
  return reader.has_failed() ? std::nullopt : std::optional(std::move(payload));
}

EncodedPayload encode_payload(Payload payload) {
  constexpr size_t size_max = sectors_per_copy * sizeof(SectorData);
  const auto encode_fields = [](const Payload& value) {
    Writer writer;
    visit_payload(value, format_version, [&](const auto& field) { writer.write(field); });
    return std::move(writer).take_bytes();
  };
  // The links and the view requests have no overflow area, so they get the space first.
  std::optional<StoredLockProof> proof;
  if (const std::optional<LockProof>& original = payload.record.lock_proof) {
    proof = {original->justify, original->block, original->attestations};
    payload.lock_proof_generation = original->generation;
    payload.overflow_checksum = hash_values(checksum_domain, *proof);
  }
  if (encode_fields(payload).size() > size_max) payload.view_requests.clear();
  if (encode_fields(payload).size() > size_max) payload.record.locked_links.clear();
  EncodedPayload encoded{.data = encode_fields(payload)};
  PROOFLEDGER_ASSERT(encoded.data.size() <= size_max, "voting record of {} bytes exceeds {}", encoded.data.size(),
                     size_max);
  if (proof) {
    payload.overflow_checksum.reset();
    payload.lock_proof = proof;
    if (proof->justify == payload.record.lock) payload.lock_proof->justify = {};
    if (Bytes data = encode_fields(payload); data.size() <= size_max) {
      encoded.data = std::move(data);
    } else {
      encoded.overflow = encode(*proof);
    }
  }
  encoded.data.resize(size_max);
  return encoded;
}

size_t get_overflow_offset(size_t slot_index) {
  return slot_count * slot_size + slot_index * overflow_size;
}

/// Returns nothing if the area is damaged. The record is safe without its proof, and other signers have one too.
std::optional<StoredLockProof> read_overflow(const File& file, size_t slot_index, const Hash& checksum) {
  Bytes bytes(overflow_size);
  try {
    file.read_at(get_overflow_offset(slot_index), bytes);
  } catch (const IoError&) {
    return std::nullopt;
  }
  Reader reader(bytes);
  auto proof = reader.read<StoredLockProof>();
  if (reader.has_failed() || hash_values(checksum_domain, proof) != checksum) return std::nullopt;
  return proof;
}

void append_slot(Writer& writer, ByteSpan data, uint64_t sequence) {
  std::vector<Sector> sectors(data.size() / sizeof(SectorData),
                              {.format_version = format_version, .sequence = sequence});
  Reader reader(data);
  for (size_t index = 0; index < sectors.size(); ++index) {
    reader.read(sectors[index].data);
    sectors[index].checksum = compute_checksum(sectors[index], index);
  }
  for (size_t copy = 0; copy < copy_count; ++copy) {
    for (const Sector& sector : sectors) writer.write(sector);
  }
}

/// Replaces an unreadable copy by the other one, and stores its error in `read_error`. Throws if neither is readable.
Bytes read_slot(const File& file, size_t index, std::exception_ptr& read_error) {
  constexpr size_t copy_size = slot_size / copy_count;
  Bytes bytes(slot_size);
  for (size_t copy = 0; copy < copy_count; ++copy) {
    const std::span<uint8_t> output = std::span(bytes).subspan(copy * copy_size, copy_size);
    try {
      file.read_at(index * slot_size + copy * copy_size, output);
    } catch (const IoError&) {
      read_error = std::current_exception();
      file.read_at(index * slot_size + (1 - copy) * copy_size, output);
    }
  }
  return bytes;
}

/// Returns true if `slot` is complete, and no synced write to `other` can have followed it.
bool is_newest(const Slot& slot, const Slot& other) {
  if (!slot.data || other.sequences.empty()) return false;
  return other.get_sequence() < slot.get_sequence() || (!other.data && other.sequences.size() > 1);
}

}  // namespace

VotingRecordFile::VotingRecordFile(FileSystem& file_system, std::filesystem::path directory, const ChainContext& chain,
                                   const PublicKey& identity_key, std::optional<StartId> start_id)
    : file_system_(file_system),
      directory_(std::move(directory)),
      chain_id_(chain.chain_id),
      identity_key_(identity_key),
      marker_(file_system, directory_ / marker_directory_name),
      start_id_(std::move(start_id)),
      sequence_(marker_.get_sequence()) {}

Result<std::unique_ptr<VotingRecordFile>> VotingRecordFile::open(FileSystem& file_system,
                                                                 const std::filesystem::path& directory,
                                                                 const ChainContext& chain,
                                                                 const PublicKey& identity_key,
                                                                 std::optional<StartId> start_id) {
  file_system.create_directories(directory);
  std::unique_ptr<VotingRecordFile> file(
      new VotingRecordFile(file_system, directory, chain, identity_key, std::move(start_id)));
  if (file_system.exists(directory / file_name)) PROOFLEDGER_RETURN_IF_ERROR(file->load_record());
  return file;
}

Status VotingRecordFile::load_record() {
  const std::string path = (directory_ / file_name).string();
  file_ = file_system_.open_file(path, OpenMode::read_write_create);
  // The previous process may have been killed between a write and its sync.
  file_->sync();
  file_system_.sync_directory(directory_);
  std::array<Slot, slot_count> slots;
  std::array<Bytes, slot_count> slot_bytes;
  std::exception_ptr read_error;
  for (size_t index = 0; index < slot_count; ++index) {
    slot_bytes[index] = read_slot(*file_, index, read_error);
    auto slot = decode_slot(slot_bytes[index], path);
    PROOFLEDGER_RETURN_IF_ERROR(slot);
    slots[index] = std::move(*slot);
    sequence_ = std::max(sequence_, slots[index].get_sequence());
  }
  for (size_t index = 0; index < slot_count; ++index) {
    if (!slots[index].data) continue;
    std::optional<Payload> payload = decode_payload(slots[index]);
    if (!payload || payload->chain_id != chain_id_ || payload->identity_key != identity_key_) {
      return make_error("voting_record_foreign", "{} does not belong to the validator with key {} of this chain", path,
                        format_hex(identity_key_));
    }
    if (!is_newest(slots[index], slots[1 - index])) continue;
    if (const auto& checksum = payload->overflow_checksum)
      payload->lock_proof = read_overflow(*file_, index, *checksum);
    if (const auto& proof = payload->lock_proof) {
      payload->record.lock_proof = {proof->justify, proof->block, proof->attestations, payload->lock_proof_generation};
    }
    if (slots[index].get_sequence() < marker_.get_sequence() ||
        (payload->marker_identity && payload->marker_identity != marker_.get_identity())) {
      restored_record_ = std::move(payload->record);
      continue;
    }
    if (start_id_ && !start_id_->is_directory_current()) {
      restored_record_ = std::move(payload->record);
      continue;
    }
    loaded_record_ = std::move(payload->record);
    view_requests_ = std::move(payload->view_requests);
    newest_slot_index_ = index;
    loaded_slot_bytes_ = std::move(slot_bytes[index]);
  }
  // The unreadable copy may be the only intact one, and the first write to an empty disk would truncate it.
  if (read_error && !loaded_record_ && !restored_record_) std::rethrow_exception(read_error);
  return {};
}

// A torn write over an unreadable slot would make the outdated record beside it look like the newest.
void VotingRecordFile::discard_file() {
  if (file_ == nullptr) {
    file_ = file_system_.open_file(directory_ / file_name, OpenMode::read_write_create);
    return;
  }
  file_->truncate(0);
  file_->sync();
}

void VotingRecordFile::write_slot(size_t index, ByteSpan bytes) {
  file_->write_at(index * slot_size, bytes);
  file_->sync();
}

void VotingRecordFile::write_overflow(size_t slot_index, ByteSpan bytes) {
  if (bytes.empty()) return;
  file_->write_at(get_overflow_offset(slot_index), bytes);
  file_->sync();
}

void VotingRecordFile::write_record(const VotingRecord& record, const std::vector<ViewRequest>& view_requests) {
  written_record_ = record;
  view_requests_ = view_requests;
  if (!newest_slot_index_) discard_file();
  // Only now, because a superseded record must be gone before its directory is current again.
  if (start_id_) std::exchange(start_id_, std::nullopt)->store_next_id();
  if (!marker_.get_identity()) marker_.create_marker();
  const auto [data, overflow] =
      encode_payload({chain_id_, identity_key_, record, marker_.get_identity(), view_requests});
  Writer writer(slot_size);
  append_slot(writer, data, ++sequence_);
  if (newest_slot_index_) {
    // After a failed sync, Linux serves the lost write from its cache, and a later sync does not retry it. The other
    // slot then has the newest record on the disk, and must not be overwritten before the loaded one is durable.
    if (!loaded_slot_bytes_.empty()) write_slot(*newest_slot_index_, std::exchange(loaded_slot_bytes_, {}));
    write_overflow(1 - *newest_slot_index_, overflow);
    newest_slot_index_ = 1 - *newest_slot_index_;
    write_slot(*newest_slot_index_, writer.get_bytes());
  } else {
    append_slot(writer, data, ++sequence_);
    write_overflow(1, overflow);
    write_slot(0, writer.get_bytes());
    file_system_.sync_directory(directory_);
    newest_slot_index_ = 1;
  }
  marker_.set_sequence(sequence_);
}

}  // namespace proofledger
