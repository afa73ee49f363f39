#include "net/byte_stream.hpp"

#include <boost/asio/write.hpp>

namespace proofledger {
namespace {

class SocketStream final : public ByteStream, public std::enable_shared_from_this<SocketStream> {
 public:
  SocketStream(TcpSocket socket, size_t chunk_size) : socket_(std::move(socket)), chunk_size_(chunk_size) {}

  void read(ReadHandler handler) override {
    // The buffer grows only on connections that fill it; most carry nothing but small consensus messages.
    if (last_read_size_ == read_buffer_.size()) read_buffer_.resize(std::min(chunk_size_, 2 * read_buffer_.size()));
    socket_.async_read_some(asio::buffer(read_buffer_), [this, self = shared_from_this(), handler = std::move(handler)](
                                                            SystemErrorCode error, size_t size) {
      last_read_size_ = size;
      handler(error, {read_buffer_.data(), size});
    });
  }

  void write(Bytes bytes, WriteHandler handler) override {
    write_buffer_ = std::move(bytes);
    // The default completion condition would limit each system call to 64 KiB.
    const auto get_next_size = [this](SystemErrorCode error, size_t) { return error ? 0 : write_buffer_.size(); };
    asio::async_write(socket_, asio::buffer(write_buffer_), get_next_size,
                      [this, self = shared_from_this(), handler = std::move(handler)](SystemErrorCode error, size_t) {
                        write_buffer_ = Bytes();
                        handler(error);
                      });
  }

  void close() override { close_socket(socket_); }
  size_t get_chunk_size() const override { return chunk_size_; }

 private:
  TcpSocket socket_;
  const size_t chunk_size_;
  Bytes read_buffer_ = Bytes(4096);
  size_t last_read_size_ = 0;
  Bytes write_buffer_;
};

}  // namespace

std::shared_ptr<ByteStream> create_socket_stream(TcpSocket socket, size_t chunk_size) {
  return std::make_shared<SocketStream>(std::move(socket), chunk_size);
}

}  // namespace proofledger
