#include "server/node/secret_file.h"

#include <gmock/gmock.h>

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

TEST_F(SecretFile, OtherBytesAreRefusedAndKeepTheirKeysWhenConverted) {
  const std::string digits = Secret::generate();
  for (const std::string& content :
       {digits + "\xc3\xbc\n", digits + "\xfc\n", digits + '\0', as_windows_saves(digits + "\xfc\n", true),
        as_windows_saves(digits, true).substr(2), '\0' + as_windows_saves(digits, true).substr(2, 63),
        std::string(32, '\xf1') + " \xe5\n", "\xff\xfe\r\n" + std::string(32, '\x80')}) {
    const Result<Secrets> refused = save(content);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.failure().message, HasSubstr("must be printable ASCII"));
    EXPECT_EQ(*read_secrets_to_convert(path), *Secret::from_text(content));
  }
  ASSERT_TRUE(save(as_windows_saves(digits + '\n', false)));
  EXPECT_EQ(*read_secrets_to_convert(path), *Secret::from_text(digits));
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
