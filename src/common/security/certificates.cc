#include "common/security/certificates.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "common/security/openssl.h"

namespace metalog {
namespace {

using KeyPair = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

// Ed25519 signs without randomness, which is what makes the authority's certificate the same everywhere.
KeyPair authority_key(const Secret& secret) {
  const Key seed = secret.key_for("certificate authority, version 1");
  KeyPair key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
  CHECK(key);
  return key;
}

void extend(X509* certificate, X509* issuer, int kind, const char* value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value));
  CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

// It never expires and is always valid already: a wrong clock must not lock clients out.
Certificate begin_certificate(Bytes name, EVP_PKEY* key, uint64_t serial) {
  Certificate certificate(X509_new());
  X509* unfinished = certificate.get();
  CHECK(unfinished && X509_set_version(unfinished, X509_VERSION_3) == 1 &&
        X509_set_pubkey(unfinished, key) == 1);
  CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(unfinished), serial) == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(unfinished), "19700101000000Z") == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(unfinished), "99991231235959Z") == 1);
  CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(unfinished), "CN", MBSTRING_ASC, octets(name),
                                   static_cast<int>(name.size()), -1, 0) == 1);
  extend(unfinished, unfinished, NID_subject_key_identifier, "hash");
  return certificate;
}

void finish_certificate(X509* unfinished, X509* issuer, EVP_PKEY* issuer_key) {
  CHECK(X509_set_issuer_name(unfinished, X509_get_subject_name(issuer)) == 1);
  CHECK(X509_sign(unfinished, issuer_key, nullptr) > 0);
}

Certificate make_authority(EVP_PKEY* key) {
  Certificate authority = begin_certificate("Metalog cluster authority", key, 1);
  extend(authority.get(), authority.get(), NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  extend(authority.get(), authority.get(), NID_key_usage, "critical,keyCertSign");
  finish_certificate(authority.get(), authority.get(), key);
  return authority;
}

void add_names(X509* unfinished, std::vector<std::string> hosts) {
  hosts.emplace_back(kServerName);
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host : hosts) {
    const bool numeric =
        Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
    GENERAL_NAME* name =
        a2i_GENERAL_NAME(nullptr, nullptr, nullptr, numeric ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    CHECK(name && sk_GENERAL_NAME_push(names.get(), name) > 0);
  }
  CHECK(X509_add1_ext_i2d(unfinished, NID_subject_alt_name, names.get(), 0, X509V3_ADD_DEFAULT) == 1);
}

std::string to_pem(const auto& write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  CHECK(memory && write(memory.get()) == 1);
  BUF_MEM* written = nullptr;
  BIO_get_mem_ptr(memory.get(), &written);
  return {written->data, written->length};
}

std::string pem_of(const Certificate& certificate) {
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

std::string pem_of(const KeyPair& key) {
  return to_pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace

std::string authority_certificate(const Secret& secret) {
  return pem_of(make_authority(authority_key(secret).get()));
}

ServerIdentity make_server_identity(const Secret& secret, const std::vector<std::string>& hosts) {
  const KeyPair issuer_key = authority_key(secret);
  const Certificate issuer = make_authority(issuer_key.get());
  const KeyPair key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  uint64_t serial = 0;
  CHECK(key && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  const Certificate server = begin_certificate(kServerName, key.get(), serial | 2);
  extend(server.get(), issuer.get(), NID_authority_key_identifier, "keyid:always");
  extend(server.get(), issuer.get(), NID_basic_constraints, "critical,CA:FALSE");
  extend(server.get(), issuer.get(), NID_key_usage, "critical,digitalSignature");
  extend(server.get(), issuer.get(), NID_ext_key_usage, "serverAuth");
  add_names(server.get(), hosts);
  finish_certificate(server.get(), issuer.get(), issuer_key.get());
  return {pem_of(server), pem_of(key)};
}

}  // namespace metalog
