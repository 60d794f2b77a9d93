// TLS 1.3 on buffers, with no socket inside, so that a turn still takes one read and one write.
// Nodes prove to each other that they hold the secret by a pre-shared key. Clients get a certificate.
#pragma once

#include <memory>

#include "security/certificates.h"

struct ssl_st;
struct ssl_ctx_st;

namespace metalog {

class TlsChannel {
 public:
  // RFC 8446 allows AES-GCM about 24 million full records under one key, and OpenSSL doesn't count them.
  static constexpr uint64_t kRecordsForEachKey = 1 << 20;

  // Takes the session over.
  explicit TlsChannel(ssl_st* session);
  TlsChannel(const TlsChannel&) = delete;
  TlsChannel& operator=(const TlsChannel&) = delete;
  ~TlsChannel();

  // Takes in all of `sealed`, and adds what it held to `plain`. What the handshake has to send goes to
  // `reply`, also after a failure. With no input, this begins the handshake of the side that dialed.
  Status open(Bytes sealed, Buffer& plain, Buffer& reply);
  // Only once it is established.
  Status seal(Bytes plain, Buffer& sealed);

  bool established() const;
  // Whether the other side has proved that it holds the secret.
  bool with_node() const;

  // What OpenSSL reads and writes during a call.
  struct Pipes {
    Bytes input;
    Buffer* output = nullptr;
  };

 private:
  ssl_st* session_;
  Pipes pipes_;
  uint64_t records_with_key_ = 0;
};

// Any thread may use it. It must outlive its channels.
class TlsContext {
 public:
  TlsContext(const Secret& secret, const ServerIdentity& identity);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  std::unique_ptr<TlsChannel> accept() const;
  std::unique_ptr<TlsChannel> dial_node() const;

 private:
  Key shared_key_;
  ssl_ctx_st* context_;
};

}  // namespace metalog
