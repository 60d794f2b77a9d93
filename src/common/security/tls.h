// TLS 1.3 on buffers, with no socket inside, so that a turn still takes one read and one write.
// Nodes prove to each other that they hold the secret by a pre-shared key. Clients get a certificate.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "common/security/certificates.h"

struct ssl_st;
struct ssl_ctx_st;
struct ssl_session_st;

namespace metalog {

// The pre-shared key of one secret.
struct NodeKey {
  explicit NodeKey(const Secret& secret);

  const Key key;
  const std::string name;  // It is public, and tells the other side which of its keys to use.
  std::atomic<bool> retired = false;
};

// Reads the sizes that a handshake's plain messages announce. OpenSSL makes room for one at its fourth byte,
// and has no setting for how much.
class AnnouncedSizes {
 public:
  // False once a message announces more than any real hello has.
  [[nodiscard]] bool take(Bytes stream);

 private:
  std::string record_header_;
  size_t record_left_ = 0;
  std::string message_header_;
  size_t message_left_ = 0;
};

// One between nodes fails once the key that the other side has proved is retired: whoever stole a secret must
// not keep a connection.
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
  // Tells the other side that nothing more will come.
  void close(Buffer& sealed);

  bool established() const;
  // Whether the other side has proved that it holds the secret.
  bool with_node() const;

  // What OpenSSL reads and writes during a call.
  struct Pipes {
    Bytes input;
    Buffer* output = nullptr;
  };

 private:
  friend class TlsContext;
  Status check_key() const;
  // It holds only for this connection and direction, so it can be neither passed on nor sent back.
  std::string proof_of(const NodeKey& key, bool by_this_side) const;

  ssl_st* session_;
  std::shared_ptr<const NodeKey> node_key_;  // The one that the other side has proved,
  std::shared_ptr<const NodeKey> own_key_;   // and the one that this side has.
  Pipes pipes_;
  AnnouncedSizes announced_sizes_;
  uint64_t records_with_key_ = 0;
};

// Any thread may use it. It must outlive its channels.
class TlsContext {
 public:
  // Its certificate is for these host names and IP addresses.
  TlsContext(const Secrets& secrets, std::vector<std::string> hosts);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  void change(const Secrets& secrets);
  std::unique_ptr<TlsChannel> accept() const;
  std::unique_ptr<TlsChannel> dial_node() const;

  // If all connections broke when their secret is retired, nodes would take each other for dead. So once a
  // secret has been replaced, each side of its connections proves that it holds the new one. This gives the
  // proof, once.
  std::optional<std::string> owed_proof(TlsChannel& channel) const;
  // One that fits no secret changes nothing.
  void take_proof(TlsChannel& channel, Bytes proof) const;

 private:
  static int find_node_key(ssl_st* ssl, const unsigned char* name, size_t size, ssl_session_st** session);

  const std::vector<std::string> hosts_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<NodeKey>> node_keys_;  // The current secret's comes first.
  std::shared_ptr<NodeKey> previous_key_;            // One of those, or null.
  ssl_ctx_st* context_ = nullptr;
};

}  // namespace metalog
