// Making sockets. All are non-blocking.
#pragma once

#include <span>

#include "common/base/buffer.h"
#include "server/runtime/endpoint.h"
#include "server/runtime/system.h"

namespace metalog {

// The host "::" means every address, of IPv4 too, and a name means its first address that this machine has. A
// process that was just killed holds its port a little longer, which is what `patience` is for.
Result<Fd> listen_on(const Endpoint& endpoint, Duration patience = 0s);
// Replaces the socket file of a process that is gone. A path that begins with a zero byte is abstract.
Result<Fd> listen_on_path(const std::string& path, Duration patience);

// The socket is writable once it has an outcome, which connect_outcome gives.
Result<Fd> start_connecting(const SocketAddress& address);
Status connect_outcome(const Fd& socket);

// A node that is cut off is noticed within about a second. A client gets longer.
void tune_for_node(const Fd& socket);
void tune_for_client(const Fd& socket);

// For TCP sockets.
Endpoint near_end(const Fd& socket);
Endpoint far_end(const Fd& socket);
bool is_unix(const Fd& socket);
// For Unix sockets. Returns how many bytes it took. The file goes with the first.
size_t send_with_file(const Fd& socket, Bytes bytes, const Fd& file);
// As `recv`, for Unix sockets. It sets `file` if one came with the bytes.
ssize_t receive_with_file(const Fd& socket, std::span<char> into, Fd& file);
// Whether a connected socket's traffic stays on this machine.
bool stays_on_machine(const Fd& socket);

// Raises the limit on open files as far as is allowed, and returns it.
uint64_t raise_file_limit();

// Whether bytes, or on a listener a connection, are waiting to be taken.
bool is_readable(int socket);
// A moment before a TCP socket last received bytes, by at most a tick of the kernel's clock.
Time before_last_receipt(int socket);

}  // namespace metalog
