#include "server/node/secret_file.h"

#include <gmock/gmock.h>

#include "common/base/random.h"
#include "common/base/text.h"
#include "runtime/scratch_folder.h"
#include "server/node/files.h"

namespace metalog {
namespace {

using testing::HasSubstr;

Secret secret_of(char letter) { return *Secret::from_text(std::string(32, letter)); }

Secrets changing() {
  Secrets secrets(secret_of('a'));
  secrets.next = secret_of('b');
  return secrets;
}

std::string as_windows_saves(Bytes content, bool wide) {
  std::string saved = wide ? "\xff\xfe" : "\xef\xbb\xbf";
  for (const char letter : content) {
    for (const char unit : letter == '\n' ? std::string("\r\n") : std::string(1, letter)) {
      saved += unit;
      if (wide) saved += '\0';
    }
  }
  return saved;
}

class SecretFile : public testing::Test {
 protected:
  Result<Secrets> save(Bytes content) {
    EXPECT_TRUE(replace_file(path, content));
    return read_secrets(path);
  }

  const ScratchFolder folder;
  const std::string path = folder.path + "/cluster.secret";
};

TEST_F(SecretFile, AnEditorDoesNotMakeItAnother) {
  for (const std::string& content :
       {Secret::generate() + "\n", Secret::generate() + "\n" + Secret::generate() + "\n",
        changing().format()}) {
    for (const bool wide : {false, true})
      EXPECT_EQ(*save(as_windows_saves(content, wide)), *Secrets::parse(content));
  }
}

TEST_F(SecretFile, RandomBytesAreTakenAsTheyAre) {
  const std::string bytes = "\xff\xfe\r\n" + std::string(32, '\x80');
  EXPECT_EQ(*save(bytes), *Secret::from_text(bytes));
}

TEST_F(SecretFile, RandomBytesDoNotPassForText) {
  Random random(1);
  for (int i = 0; i < 300; ++i) {
    std::string bytes(40, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.next());
    EXPECT_TRUE(save(bytes)) << i;
  }
}

TEST_F(SecretFile, OtherLettersAreTheSameSecretOrTheirEncodingIsNamed) {
  const std::string digits = Secret::generate();
  const std::string plain = digits + "\xc3\xbc\n";
  EXPECT_EQ(*save(plain), *Secret::from_text(plain));
  EXPECT_EQ(*save(digits + "\xc3\xbc\r\n"), *Secret::from_text(plain));
  for (const auto& [content, cause] :
       {std::pair{"\xef\xbb\xbf" + plain, "a byte order mark"},
        {as_windows_saves(digits + "\xfc\n", true), "UTF-16"},
        {text(digits, "\r\n", plain), "Windows line ends"},
        {digits + "\xfc\n", "isn't UTF-8"},
        {std::string(32, '\xf1') + " \xe5\n", "isn't UTF-8"},
        {as_windows_saves(digits, true).substr(2), "UTF-16 without"},
        {'\0' + as_windows_saves(digits, true).substr(2, 63), "UTF-16 without"}}) {
    const Result<Secrets> secrets = save(content);
    ASSERT_FALSE(secrets) << cause;
    EXPECT_THAT(secrets.failure().message, HasSubstr(cause));
    EXPECT_EQ(*read_secrets(path, OddText::kTakeItsBytes), *Secret::from_text(content));
  }
}

TEST_F(SecretFile, AMistakeIsNamed) {
  EXPECT_THAT(save(*mint_token(secret_of('a'), Rights::all())).failure().message, HasSubstr("holds a token"));
  EXPECT_THAT(save(authority_certificate(secret_of('a'))).failure().message,
              HasSubstr("holds a certificate"));
  EXPECT_THAT(save("").failure().message, HasSubstr("at least 32"));
  EXPECT_THAT(save("# ours\n" + changing().format()).failure().message, HasSubstr("edited"));
  EXPECT_THAT(read_secrets(folder.path).failure().message, HasSubstr("directory"));
}

TEST_F(SecretFile, NoPartOfAListPassesForOne) {
  const std::string whole = changing().format();
  EXPECT_EQ(*save(whole), changing());
  for (size_t size = 0; size + 1 < whole.size(); ++size)
    EXPECT_FALSE(Secrets::parse(whole.substr(0, size))) << size;
}

TEST_F(SecretFile, ARunningNodeTakesUpOnlyWhatKeepsItInTheCluster) {
  Security security(secret_of('a'), {});
  SecretWatch watch(path, "node", security);
  for (const std::string& content : {std::string(), Secret::generate(), changing().format().substr(0, 91)}) {
    ASSERT_TRUE(replace_file(path, content));
    watch.look();
    EXPECT_EQ(security.secrets(), secret_of('a'));
  }
  ASSERT_TRUE(save(changing().format()));
  watch.look();
  EXPECT_EQ(security.secrets(), changing());
}

}  // namespace
}  // namespace metalog
