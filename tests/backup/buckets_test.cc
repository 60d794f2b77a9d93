// The contract of a Bucket, and what the S3 one makes of a store's answers.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "backup/sim_bucket.h"
#include "common/base/text.h"
#include "server/backup/continuous/layout.h"
#include "server/buckets/bucket_place.h"
#include "server/buckets/folder_bucket.h"
#include "server/buckets/s3_bucket.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

namespace fs = std::filesystem;
using backup::Bucket;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

void expect_contract(Bucket& bucket) {
  EXPECT_EQ(bucket.get("a/1", Bucket::kWhole).failure().error_number, ENOENT);
  EXPECT_THAT(*bucket.list("a", "", 5), IsEmpty());
  EXPECT_TRUE(probe(bucket, 7));
  for (const char* key : {"a/3", "a/1", "a/2", "ab/4"}) EXPECT_TRUE(bucket.put(key, "first", ""));
  EXPECT_THAT(*bucket.list("a", "", 2), ElementsAre("1", "2"));
  EXPECT_THAT(*bucket.list("a", "1", 5), ElementsAre("2", "3"));
  EXPECT_EQ(bucket.get("a/1", 2)->bytes, "fi");
  EXPECT_TRUE(create(bucket, "a/1", "first"));
  EXPECT_EQ(create(bucket, "a/1", "other").failure().error_number, EEXIST);
  const std::string version = bucket.get("a/1", Bucket::kWhole)->version;
  for (int times = 0; times < 2; ++times) EXPECT_TRUE(bucket.remove("a/1"));
  EXPECT_EQ(bucket.put("a/1", "back", version).failure().error_number, EEXIST);
  EXPECT_THAT(*list_all(bucket, "a"), ElementsAre("2", "3"));
}

TEST(Buckets, SimulatedOneKeepsTheContract) {
  sim::SimBucket bucket(1);
  expect_contract(bucket);
}

class FolderBucket : public testing::Test {
 protected:
  FolderBucket() { CHECK(bucket->make_place().ok()); }
  ~FolderBucket() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / text("metalog-bucket-", random_id());
  const std::unique_ptr<Bucket> bucket = make_folder_bucket(folder);
};

TEST_F(FolderBucket, KeepsTheContract) {
  expect_contract(*bucket);
  EXPECT_TRUE(fs::is_empty(folder / "drafts"));
}

TEST_F(FolderBucket, ThatHasGoneIsNeitherMadeAgainNorTakenForEmpty) {
  ASSERT_TRUE(bucket->put("a/1", "first", ""));
  fs::remove_all(folder);
  EXPECT_THAT(make_folder_bucket(folder)->put("a/2", "second", "").failure().message,
              HasSubstr("is missing"));
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_EQ(bucket->get("a/1", Bucket::kWhole).failure().error_number, EIO);
  EXPECT_FALSE(bucket->list("a", "", 1));
  EXPECT_FALSE(bucket->remove("a/1"));
  fs::create_directory(folder);
  EXPECT_TRUE(bucket->put("a/2", "second", ""));
}

TEST_F(FolderBucket, RemovesOnlyOldDrafts) {
  for (const char* key : {"drafts/old", "drafts/young"}) ASSERT_TRUE(bucket->put(key, "secret", ""));
  fs::last_write_time(folder / "drafts/old", fs::file_time_type::clock::now() - 1h);
  EXPECT_TRUE(bucket->remove_abandoned());
  EXPECT_THAT(*list_all(*bucket, "drafts"), ElementsAre("young"));
}

TEST_F(FolderBucket, GivesWhatRootWritesToItsOwner) {
  constexpr uid_t kOwner = 65534;
  if (chown(folder.c_str(), kOwner, kOwner) != 0) GTEST_SKIP() << "it needs root";
  ASSERT_TRUE(bucket->put("a/b/1", "first", ""));
  ASSERT_TRUE(bucket->put("a/b/1", "second", bucket->get("a/b/1", Bucket::kWhole)->version));
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    struct stat found {};
    ASSERT_EQ(stat(entry.path().c_str(), &found), 0);
    EXPECT_EQ(found.st_uid, kOwner) << entry.path();
  }
}

TEST(Buckets, GivesTheLastPagesOfErasuresWithoutListingAll) {
  sim::SimBucket bucket(1);
  const backup::Life life{.number = 1, .id = 1};
  constexpr uint64_t kPages = 2 * Bucket::kMostListed;
  for (uint64_t first = 1; first <= kPages; ++first)
    ASSERT_TRUE(put_page(bucket, life, {first, {}, {}, {{}}}));
  EXPECT_EQ(listed_through(*read_pages(bucket, life, 0), 0), kPages);
  bucket.reads = 0;
  EXPECT_EQ(listed_through(*read_pages(bucket, life, kPages - 2), kPages - 2), kPages);
  EXPECT_EQ(bucket.reads, 3);
}

// Gives these answers in turn.
struct Script final : S3Transport {
  S3Response perform(const S3Request& request) override {
    paths.push_back(request.path);
    headers = {request.headers.begin(), request.headers.end()};
    body.clear();
    for (const Bytes part : request.body) body += part;
    return answers.at(paths.size() - 1);
  }
  uint32_t crc32c(Bytes /*bytes*/) const override { return 0x01020304; }
  void cancel() override {}

  std::vector<S3Response> answers;
  std::map<std::string, std::string> headers;  // These two are of the last request.
  std::string body;
  std::vector<std::string> paths;
};

class ScriptedS3 : public testing::Test {
 protected:
  Script* script = new Script();
  std::unique_ptr<Bucket> bucket =
      make_s3_bucket(std::unique_ptr<Script>(script), "http://127.0.0.1:1", "bucket/a=b");
};

TEST_F(ScriptedS3, NamesAWrongClockAndQuotesNothing) {
  script->answers = {
      {403, "", "<Error><Code>RequestTimeTooSkewed</Code><Message>key AKIA7</Message></Error>"}};
  const std::string message = bucket->put("key", "", "").failure().message;
  EXPECT_THAT(message, HasSubstr("this machine's clock"));
  EXPECT_THAT(message, testing::Not(HasSubstr("AKIA")));
}

TEST_F(ScriptedS3, TakesNoOtherAnswerForAMissingKeyOrAnEmptyFolder) {
  script->answers = {{404, "", "<html>not found"},
                     {404, "", "<Error><Code>NoSuchBucket</Code></Error>"},
                     {200, "", "<html/>"}};
  for (int answer = 0; answer < 2; ++answer)
    EXPECT_EQ(bucket->get("key", Bucket::kWhole).failure().error_number, EIO);
  EXPECT_FALSE(bucket->list("folder", "", 1));
}

TEST_F(ScriptedS3, SaysThatABusyStoreIsWorthARepeat) {
  script->answers = {{503}, {0, "no answer"}, {403}};
  for (const int error : {ETIMEDOUT, ETIMEDOUT, EIO})
    EXPECT_EQ(bucket->get("key", Bucket::kWhole).failure().error_number, error);
}

TEST_F(ScriptedS3, DeletesPlainlyInAStoreThatNamesVersionsAndListsNone) {
  const S3Response named{.status = 200, .has_version = true};
  script->answers = {named, {501}, {204}, named, {204}};
  for (int round = 0; round < 2; ++round) EXPECT_TRUE(bucket->put("key", "", "") && bucket->remove("key"));
  EXPECT_EQ(script->paths.size(), 5);
  EXPECT_EQ(script->paths[2], script->paths[0]);
}

TEST_F(ScriptedS3, TriesAVersionWithoutQuotesUnlessTheStoreHasTakenThem) {
  script->answers = {{412}, {200}, {200}, {412}};
  EXPECT_TRUE(bucket->put("key", "", "\"v\""));
  EXPECT_EQ(script->headers["If-Match"], "v");
  EXPECT_TRUE(bucket->put("key", "", "\"v\""));
  EXPECT_EQ(bucket->put("key", "", "\"v\"").failure().error_number, EEXIST);
}

TEST_F(ScriptedS3, ListsPastAShortPage) {
  script->answers = {
      {200, "",
       "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t/+</NextContinuationToken></"
       "ListBucketResult>"},
      {200, "", "<ListBucketResult><Contents><Key>a=b/folder/2&amp;</Key></Contents></ListBucketResult>"}};
  EXPECT_THAT(*bucket->list("folder", "1", 5), ElementsAre("2&"));
  EXPECT_EQ(script->paths[1],
            "/bucket?list-type=2&max-keys=5&prefix=a%3Db%2Ffolder%2F&continuation-token=t%2F%2B");
}

// The answers to a wrong CRC, a right one, a repeat of that, and a read.
class ScriptedS3WithLargePuts : public ScriptedS3 {
 protected:
  void put_twice(std::vector<S3Response> to_the_probe) {
    script->answers = std::move(to_the_probe);
    const size_t removal = script->answers.size();
    script->answers.insert(script->answers.end(), 3, ok);
    for (const char* key : {"one", "two"}) ASSERT_TRUE(bucket->put(key, large, ""));
    ASSERT_EQ(script->paths.size(), script->answers.size());
    EXPECT_EQ(script->paths[removal], script->paths[0]);
  }
  void expect_md5() { EXPECT_TRUE(script->headers.contains("Content-MD5") && script->body == large); }

  const std::string large = std::string(kMiB + 1, 'p');
  const S3Response ok{200};
  const S3Response refusal{400, "", "<Error><Code>BadDigest</Code></Error>"};
  const S3Response taken{412};
};

TEST_F(ScriptedS3WithLargePuts, SendsACrcToAStoreThatChecksIt) {
  put_twice({refusal, ok, taken, {200, "", large}});
  EXPECT_TRUE(script->body == text("100000\r\n", large.substr(1),
                                   "\r\n1\r\np\r\n0\r\nx-amz-checksum-crc32c:AQIDBA==\r\n\r\n"));
  EXPECT_EQ(script->headers["Content-Length"], text(script->body.size()));
  EXPECT_EQ(script->headers["If-None-Match"], "*");
}

TEST_F(ScriptedS3WithLargePuts, KeepsToMd5IfTheStoreTakesAWrongCrc) {
  put_twice({ok});
  expect_md5();
}

TEST_F(ScriptedS3WithLargePuts, KeepsToMd5IfTheStoreRefusesForAnotherReason) {
  put_twice({{503}});
  expect_md5();
}

TEST_F(ScriptedS3WithLargePuts, KeepsToMd5IfTheStoreThenIgnoresTheCondition) {
  put_twice({refusal, ok, ok});
  expect_md5();
}

TEST_F(ScriptedS3WithLargePuts, KeepsToMd5IfTheStoreKeepsTheFrames) {
  put_twice({refusal, ok, taken, {200, "", "100000\r\n" + large}});
  expect_md5();
}

TEST(BucketPlaces, AreCheckedBeforeAnyRequest) {
  for (const char* url : {"s3://bucket", "s3://my.bucket/a/b=c/"})
    EXPECT_EQ(flaw_of_bucket_url(url), "") << url;
  for (const char* url :
       {"s3://", "s3:/bucket", "s3://Bucket", "s3://bucket//a", "s3://bucket/../a", "s3://bucket/a?b"})
    EXPECT_NE(flaw_of_bucket_url(url), "") << url;
  EXPECT_EQ(flaw_of_s3_endpoint("http://[::1]:8333/"), "");
  EXPECT_NE(flaw_of_s3_endpoint("127.0.0.1:8333"), "");
  EXPECT_NE(flaw_of_s3_region("a.b/c"), "");
}

}  // namespace
}  // namespace metalog
