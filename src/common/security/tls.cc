#include "common/security/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "common/base/text.h"
#include "common/base/types.h"
#include "common/security/openssl.h"
#include "common/wire/client.h"

namespace metalog {
namespace {

constexpr size_t kRecordBytes = 16 * kKiB;

size_t big_endian(Bytes bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

TlsChannel::Pipes& pipes_of(BIO* bio) { return *static_cast<TlsChannel::Pipes*>(BIO_get_data(bio)); }

int read_input(BIO* bio, char* into, size_t room, size_t* count) {
  Bytes& input = pipes_of(bio).input;
  BIO_clear_retry_flags(bio);
  *count = input.copy(into, room);
  input.remove_prefix(*count);
  if (*count == 0) BIO_set_retry_read(bio);
  return *count > 0 ? 1 : 0;
}

int write_output(BIO* bio, const char* from, size_t size, size_t* count) {
  pipes_of(bio).output->append({from, size});
  *count = size;
  return 1;
}

BIO_METHOD* pipes_method() {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    CHECK(made);
    BIO_meth_set_read_ex(made, read_input);
    BIO_meth_set_write_ex(made, write_output);
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

Failure tls_failure() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  // OpenSSL would blame what is left in this thread's queue on the next connection.
  ERR_clear_error();
  return {std::string("TLS failed: ") + (reason != nullptr ? reason : "unknown reason"), EPROTO};
}

SSL_SESSION* shared_key_session(SSL* ssl, const Key& key) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  CHECK(session && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1);
  CHECK(SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1);
  CHECK(SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int offer_shared_key(SSL* ssl, const EVP_MD* /*hash*/, const unsigned char** name, size_t* size,
                     SSL_SESSION** session) {
  const auto* node_key = static_cast<const NodeKey*>(SSL_get_app_data(ssl));
  *name = octets(node_key->name);
  *size = node_key->name.size();
  *session = shared_key_session(ssl, node_key->key);
  return 1;
}

Owned<BIO, BIO_free> reader_of(const std::string& pem) {
  return Owned<BIO, BIO_free>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

void use_identity(SSL_CTX* context, const ServerIdentity& identity) {
  const Owned<X509, X509_free> certificate(
      PEM_read_bio_X509(reader_of(identity.certificate_pem).get(), nullptr, nullptr, nullptr));
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(reader_of(identity.key_pem).get(), nullptr, nullptr, nullptr));
  CHECK(SSL_CTX_use_certificate(context, certificate.get()) == 1);
  CHECK(SSL_CTX_use_PrivateKey(context, key.get()) == 1);
}

SSL_CTX* make_context(const ServerIdentity& identity) {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  CHECK(context && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") == 1);
  CHECK(SSL_CTX_set1_groups_list(context, wire::kTlsGroups) == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  use_identity(context, identity);
  return context;
}

}  // namespace

NodeKey::NodeKey(const Secret& secret)
    : key(secret.key_for("TLS between nodes, version 1")),
      name(text("metalog node ", std::bit_cast<std::array<uint64_t, 4>>(sign(key, "name"))[0])) {}

bool AnnouncedSizes::take(Bytes stream) {
  for (const char byte : stream) {
    if (record_left_ == 0) {
      if (record_header_.size() == SSL3_RT_HEADER_LENGTH) record_header_.clear();
      record_header_ += byte;
      if (record_header_.size() == SSL3_RT_HEADER_LENGTH) record_left_ = big_endian(record_header_.substr(3));
      continue;
    }
    --record_left_;
    if (record_header_[0] != SSL3_RT_HANDSHAKE) continue;
    if (message_left_ > 0) {
      --message_left_;
    } else if ((message_header_ += byte).size() == SSL3_HM_HEADER_LENGTH) {
      message_left_ = big_endian(std::exchange(message_header_, {}).substr(1));
      if (message_left_ > kRecordBytes) return false;
    }
  }
  return true;
}

TlsChannel::TlsChannel(SSL* session) : session_(session) {
  BIO* bio = BIO_new(pipes_method());
  CHECK(session_ && bio);
  BIO_set_data(bio, &pipes_);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_, bio, bio);
}

TlsChannel::~TlsChannel() { SSL_free(session_); }

Status TlsChannel::check_key() const {
  if (node_key_ && node_key_->retired) return Failure{"its secret was retired", ECONNRESET};
  return {};
}

std::string TlsChannel::proof_of(const NodeKey& key, bool by_this_side) const {
  const bool by_server = (SSL_is_server(session_) == 1) == by_this_side;
  const Bytes label = by_server ? "EXPORTER-metalog-proof-by-server" : "EXPORTER-metalog-proof-by-client";
  Key binding{};
  CHECK(SSL_export_keying_material(session_, binding.data(), binding.size(), label.data(), label.size(),
                                   nullptr, 0, 0) == 1);
  const Key proof = sign(key.key, {reinterpret_cast<const char*>(binding.data()), binding.size()});
  return {proof.begin(), proof.end()};
}

Status TlsChannel::open(Bytes sealed, Buffer& plain, Buffer& reply) {
  if (Status valid = check_key(); !valid) return valid;
  if (!established() && !announced_sizes_.take(sealed))
    return Failure{"TLS failed: the hello is too large", EPROTO};
  pipes_ = {sealed, &reply};
  // SSL_get_error would take anything in this thread's queue for this connection's failure.
  if (ERR_peek_error() != 0) ERR_clear_error();
  while (true) {
    const size_t before = plain.size();
    size_t count = 0;
    const int result = SSL_read_ex(session_, plain.extend(kRecordBytes), kRecordBytes, &count);
    plain.shrink_to(before + count);
    // The room above holds any record, so with no input left, OpenSSL holds nothing back.
    if (result == 1 && pipes_.input.empty()) return {};
    if (result == 1) continue;
    const int error = SSL_get_error(session_, result);
    if (error == SSL_ERROR_WANT_READ) return {};
    if (error == SSL_ERROR_ZERO_RETURN) return Failure{"the connection was closed", ECONNRESET};
    return tls_failure();
  }
}

Status TlsChannel::seal(Bytes plain, Buffer& sealed) {
  if (Status valid = check_key(); !valid) return valid;
  pipes_ = {{}, &sealed};
  records_with_key_ += 1 + plain.size() / kRecordBytes;
  if (records_with_key_ > kRecordsForEachKey) {
    if (SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return tls_failure();
    records_with_key_ = 0;
  }
  size_t count = 0;
  if (SSL_write_ex(session_, plain.data(), plain.size(), &count) != 1) return tls_failure();
  return {};
}

void TlsChannel::close(Buffer& sealed) {
  pipes_ = {{}, &sealed};
  if (SSL_shutdown(session_) < 0) ERR_clear_error();
}

bool TlsChannel::established() const { return SSL_is_init_finished(session_) == 1; }

// No ticket is ever issued and no session kept, so only the shared key can resume one.
bool TlsChannel::with_node() const { return established() && SSL_session_reused(session_) == 1; }

TlsContext::TlsContext(const Secrets& secrets, std::vector<std::string> hosts) : hosts_(std::move(hosts)) {
  change(secrets);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

void TlsContext::change(const Secrets& secrets) {
  SSL_CTX* context = make_context(make_server_identity(secrets.current, hosts_));
  SSL_CTX_set_app_data(context, this);
  const std::lock_guard lock(mutex_);
  // Each session holds a reference to its context.
  SSL_CTX_free(std::exchange(context_, context));
  std::vector<std::shared_ptr<NodeKey>> old_keys = std::exchange(node_keys_, {});
  previous_key_ = nullptr;
  for (const Secret& secret : secrets.all()) {
    auto node_key = std::make_shared<NodeKey>(secret);
    const auto kept = std::ranges::find(old_keys, node_key->key, &NodeKey::key);
    if (kept != old_keys.end()) {
      node_key = *kept;
      old_keys.erase(kept);
    }
    if (secret == secrets.previous) previous_key_ = node_key;
    node_keys_.push_back(std::move(node_key));
  }
  for (const auto& node_key : old_keys) node_key->retired = true;
}

int TlsContext::find_node_key(SSL* ssl, const unsigned char* name, size_t size, SSL_SESSION** session) {
  const auto& self = *static_cast<const TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  const std::lock_guard lock(self.mutex_);
  const auto found =
      std::ranges::find(self.node_keys_, Bytes(reinterpret_cast<const char*>(name), size), &NodeKey::name);
  *session = nullptr;
  if (found == self.node_keys_.end()) return 1;
  auto& channel = *static_cast<TlsChannel*>(SSL_get_app_data(ssl));
  channel.node_key_ = channel.own_key_ = *found;
  *session = shared_key_session(ssl, (*found)->key);
  return 1;
}

std::unique_ptr<TlsChannel> TlsContext::accept() const {
  const std::lock_guard lock(mutex_);
  SSL* session = SSL_new(context_);
  auto channel = std::make_unique<TlsChannel>(session);
  SSL_set_app_data(session, channel.get());
  SSL_set_psk_find_session_callback(session, find_node_key);
  SSL_set_accept_state(session);
  return channel;
}

std::unique_ptr<TlsChannel> TlsContext::dial_node() const {
  const std::lock_guard lock(mutex_);
  SSL* session = SSL_new(context_);
  auto channel = std::make_unique<TlsChannel>(session);
  channel->node_key_ = channel->own_key_ = node_keys_.front();
  SSL_set_app_data(session, node_keys_.front().get());
  SSL_set_psk_use_session_callback(session, offer_shared_key);
  // No authority is trusted, so a server that shows a certificate in place of the key is refused.
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(session);
  return channel;
}

std::optional<std::string> TlsContext::owed_proof(TlsChannel& channel) const {
  CHECK(channel.with_node());
  const std::lock_guard lock(mutex_);
  if (channel.own_key_ != previous_key_) return std::nullopt;
  channel.own_key_ = node_keys_.front();
  return channel.proof_of(*channel.own_key_, true);
}

void TlsContext::take_proof(TlsChannel& channel, Bytes proof) const {
  CHECK(channel.with_node());
  const std::lock_guard lock(mutex_);
  for (const auto& key : node_keys_) {
    const std::string expected = channel.proof_of(*key, false);
    if (proof.size() == expected.size() && CRYPTO_memcmp(expected.data(), proof.data(), proof.size()) == 0)
      channel.node_key_ = key;
  }
}

}  // namespace metalog
