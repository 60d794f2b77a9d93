// A storage node's or a sequencer's way to the disk.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <vector>

#include "board.h"
#include "stream.h"

namespace yardstick {

// Makes what its streams have gained durable, one write at a time, in a thread that tells the leader itself.
class Log {
 public:
  Log(int file, u64 offset, u64 size, int leader, Board::Disk& statistics)
      : file_(file), offset_(offset), size_(size), leader_(leader), statistics_(statistics) {}
  void take(Stream& stream) {
    streams_.push_back(&stream);
    stream.bell = &bell_;
  }
  void start() {
    std::thread([this] {
      settle_thread("log");
      for (;;) {
        const u32 rung = bell_;
        const Nanos began = read_clock();
        write_and_report(began) ? sleep_until(began + opt.write_gap_us * 1000) : bell_.wait(rung);
      }
    }).detach();
  }

 private:
  bool write_and_report(Nanos began) {
    iovec pieces[2 * kMaxStreams];
    size_t count = 0, bytes = 0;
    for (size_t i = 0; i < streams_.size(); ++i) {
      const Stream& stream = *streams_[i];
      stream.advance(extents_[i], opt.write_kib * 1024 / streams_.size());
      for (u64 from = stream.written; from < extents_[i].end; from += pieces[count++].iov_len) {
        pieces[count] = {stream.at(from), stream.before_wrap(from, extents_[i].end)};
        bytes += pieces[count].iov_len;
      }
    }
    if (bytes == 0) return false;
    if (next_ + bytes > size_) next_ = 0;
    const int flags = opt.disk == 2 ? RWF_DSYNC : 0;
    require(!opt.disk || pwritev2(file_, pieces, count, offset_ + next_, flags) == ssize_t(bytes),
            "a write failed");
    next_ += bytes;
    leader_.out.put(
        Frame{u32(sizeof(Frame) + streams_.size() * sizeof(Report)), kReport, u32(streams_.size())});
    for (size_t i = 0; i < streams_.size(); ++i) {
      streams_[i]->written = extents_[i].end;
      leader_.out.put(Report{u16(streams_[i]->id), u16(streams_[i]->replica), extents_[i].length});
    }
    while (leader_.out.size() > 0) leader_.flush();
    if (board->measures(began)) statistics_.syncs.add(read_clock() - began), statistics_.bytes += bytes;
    return true;
  }

  int file_;
  u64 offset_, size_, next_ = 0;
  Link leader_;
  Board::Disk& statistics_;
  std::vector<Stream*> streams_;
  Stream::Extent extents_[kMaxStreams] = {};
  std::atomic<u32> bell_ = 0;
};

// Its blocks are all written beforehand, so that a sync changes no metadata that matters.
inline int open_written_file(const std::string& name, size_t size) {
  const int file = open((opt.dir + "/" + name).c_str(), O_RDWR | O_CREAT | O_DIRECT, 0644);
  struct stat status;
  require(file >= 0 && !fstat(file, &status), "can't open a file in --dir");
  const char* zeros = allocate<char>(4 * kMiB);
  for (size_t at = status.st_size; at < size; at += 4 * kMiB)
    require(pwrite(file, zeros, 4 * kMiB, at) > 0, "fill");
  require(!fsync(file), "fsync");
  return file;
}

}  // namespace yardstick
