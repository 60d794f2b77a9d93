#include "common/security/tls.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "common/base/text.h"
#include "common/security/openssl.h"

namespace metalog {
namespace {

Secret secret_of(char letter) { return *Secret::from_text(std::string(32, letter)); }

TlsContext context_of(char letter) { return {secret_of(letter), {"::1", "db"}}; }

bool shake_hands(TlsChannel& dialing, TlsChannel& accepting) {
  Buffer plain;
  Buffer answer;
  for (int round = 0; round < 2; ++round) {
    Buffer question;
    if (!dialing.open(answer.view(), plain, question)) return false;
    answer.clear();
    if (!accepting.open(question.view(), plain, answer)) return false;
  }
  return true;
}

// As a client library would connect: it trusts one authority, and checks one name.
bool client_accepts(TlsChannel& server, const std::string& authority_pem, const char* name) {
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  const Owned<BIO, BIO_free> pem(BIO_new_mem_buf(authority_pem.c_str(), -1));
  const Owned<X509, X509_free> authority(PEM_read_bio_X509(pem.get(), nullptr, nullptr, nullptr));
  X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get());
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context.get()), X509_V_FLAG_X509_STRICT);
  SSL* session = SSL_new(context.get());
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  SSL_set1_host(session, name);
  SSL_set_connect_state(session);
  TlsChannel client(session);
  return shake_hands(client, server) && client.established();
}

TEST(Tls, AnErrorThatOtherCodeLeftInTheThreadBreaksNoConnection) {
  const TlsContext context = context_of('a');
  const auto dialing = context.dial_node();
  const auto accepting = context.accept();
  ASSERT_TRUE(shake_hands(*dialing, *accepting));
  Buffer sealed;
  Buffer plain;
  Buffer reply;
  ASSERT_TRUE(dialing->seal("a shipment", sealed));
  ERR_raise(ERR_LIB_PEM, PEM_R_NO_START_LINE);
  EXPECT_TRUE(accepting->open(sealed.view().substr(0, 1), plain, reply));
}

TEST(Tls, AHelloThatClaimsTooMuchIsRefusedBeforeItHasCome) {
  const TlsContext context = context_of('a');
  const auto record_of = [](Bytes body) { return text(Bytes("\x16\x03\x01\0", 4), char(body.size()), body); };
  const auto is_taken = [&](Bytes stream) {
    const auto accepting = context.accept();
    Buffer plain;
    Buffer reply;
    return std::ranges::all_of(stream, [&](const char& byte) {
      return accepting->open({&byte, 1}, plain, reply).ok();
    });
  };
  const Bytes large("\x01\x01\0\0", 4);
  EXPECT_TRUE(is_taken(record_of({"\x01\0\x40\0", 4})));
  EXPECT_FALSE(is_taken(record_of(large)));
  EXPECT_FALSE(is_taken(record_of(large.substr(0, 1)) + record_of(large.substr(1))));
}

TEST(Tls, NodesWithOneSecretTalkInPrivate) {
  const TlsContext context = context_of('a');
  const auto dialing = context.dial_node();
  const auto accepting = context.accept();
  ASSERT_TRUE(shake_hands(*dialing, *accepting));
  EXPECT_TRUE(dialing->with_node() && accepting->with_node());
  Buffer sealed;
  Buffer plain;
  Buffer reply;
  ASSERT_TRUE(dialing->seal("a shipment", sealed));
  EXPECT_EQ(sealed.view().find("shipment"), Bytes::npos);
  for (size_t i = 0; i < sealed.size(); ++i)
    ASSERT_TRUE(accepting->open(sealed.view().substr(i, 1), plain, reply));
  EXPECT_EQ(plain.view(), "a shipment");
  EXPECT_FALSE(accepting->open(sealed.view(), plain, reply)) << "a replay";
}

TEST(Tls, AConnectionOutlivesItsFirstKey) {
  const TlsContext context = context_of('a');
  const auto dialing = context.dial_node();
  const auto accepting = context.accept();
  ASSERT_TRUE(shake_hands(*dialing, *accepting));
  Buffer sealed;
  Buffer plain;
  Buffer reply;
  size_t key_updates = 0;
  constexpr size_t kOneLetterSealed = 23;
  for (size_t i = 0; i <= TlsChannel::kRecordsForEachKey + 1; ++i) {
    sealed.clear();
    plain.clear();
    ASSERT_TRUE(dialing->seal("x", sealed) && accepting->open(sealed.view(), plain, reply) &&
                plain.view() == "x");
    key_updates += sealed.size() > kOneLetterSealed ? 1 : 0;
  }
  EXPECT_EQ(key_updates, 1);
}

TEST(Tls, NodesWithDifferentSecretsDont) {
  const TlsContext ours = context_of('a');
  const TlsContext theirs = context_of('b');
  EXPECT_FALSE(shake_hands(*ours.dial_node(), *theirs.accept()));
}

std::vector<Secrets> steps_of_a_change() {
  std::vector<Secrets> steps{secret_of('a'), secret_of('a'), secret_of('b'), secret_of('b')};
  steps[1].next = secret_of('b');
  steps[2].previous = secret_of('a');
  return steps;
}

TEST(Tls, NodesThatAreAtMostOneStepApartInAChangeOfSecretTalk) {
  const std::vector<Secrets> steps = steps_of_a_change();
  for (size_t step = 0; step + 1 < steps.size(); ++step) {
    const TlsContext behind(steps[step], {});
    TlsContext ahead(steps[step], {});
    ahead.change(steps[step + 1]);
    EXPECT_TRUE(shake_hands(*behind.dial_node(), *ahead.accept())) << step;
    EXPECT_TRUE(shake_hands(*ahead.dial_node(), *behind.accept())) << step;
  }
  EXPECT_FALSE(shake_hands(*context_of('a').dial_node(), *TlsContext(steps.back(), {}).accept()));
}

TEST(Tls, AConnectionEndsWhenItsSecretIsRetired) {
  const TlsContext thief = context_of('a');
  TlsContext node = context_of('a');
  const auto dialing = thief.dial_node();
  const auto accepting = node.accept();
  ASSERT_TRUE(shake_hands(*dialing, *accepting));
  for (const Secrets& secrets : steps_of_a_change()) {
    node.change(secrets);
    Buffer sealed;
    Buffer plain;
    Buffer reply;
    ASSERT_TRUE(dialing->seal("a shipment", sealed));
    EXPECT_EQ(accepting->open(sealed.view(), plain, reply).ok(), secrets.accepts(secret_of('a')));
    EXPECT_EQ(accepting->seal("a shipment", reply).ok(), secrets.accepts(secret_of('a')));
  }
}

TEST(Tls, AProofOfTheNewSecretHoldsOnlyForItsOwnConnectionAndDirection) {
  const std::vector<Secrets> steps = steps_of_a_change();
  TlsContext node(steps[0], {});
  struct Ends {
    std::unique_ptr<TlsChannel> dialing;
    std::unique_ptr<TlsChannel> accepting;
  };
  std::array<Ends, 4> lines;
  for (Ends& ends : lines) {
    ends = {node.dial_node(), node.accept()};
    ASSERT_TRUE(shake_hands(*ends.dialing, *ends.accepting));
  }
  auto& [honest, passed_on, sent_back, cut_short] = lines;
  node.change(steps[1]);
  EXPECT_FALSE(node.owed_proof(*honest.dialing)) << "the other side may not know the new secret yet";
  node.change(steps[2]);
  const std::string proof = node.owed_proof(*honest.dialing).value();
  EXPECT_FALSE(node.owed_proof(*honest.dialing));
  node.take_proof(*honest.accepting, proof);
  node.take_proof(*passed_on.accepting, proof);
  node.take_proof(*sent_back.accepting, node.owed_proof(*sent_back.accepting).value());
  node.take_proof(*cut_short.accepting, node.owed_proof(*cut_short.dialing).value().substr(0, 31));
  node.change(steps[3]);
  for (Ends& ends : lines) {
    Buffer sealed;
    EXPECT_EQ(ends.accepting->seal("a shipment", sealed).ok(), &ends == &honest);
  }
}

TEST(Tls, AClientVerifiesTheEngineAndIsNeverTakenForANode) {
  const TlsContext context = context_of('a');
  const std::string authority = authority_certificate(secret_of('a'));
  for (const char* name : {kServerName, "db", "::1"}) {
    const auto server = context.accept();
    EXPECT_TRUE(client_accepts(*server, authority, name)) << name;
    EXPECT_TRUE(server->established());
    EXPECT_FALSE(server->with_node());
  }
  EXPECT_FALSE(client_accepts(*context.accept(), authority, "elsewhere"));
  EXPECT_FALSE(client_accepts(*context.accept(), authority_certificate(secret_of('b')), kServerName));
}

TEST(Tls, TheAuthorityIsTheSameEveryTime) {
  EXPECT_EQ(authority_certificate(secret_of('a')), authority_certificate(secret_of('a')));
}

}  // namespace
}  // namespace metalog
