// Each story is a history that is right until its last line, which must be caught under the right name.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "checker/history/checker.h"
#include "checker/history/recorder.h"
#include "common/base/text.h"

namespace metalog::history {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

std::string with_header(std::string_view lines) { return text(kHeader, "\n", lines, "\n"); }

// Tag t has records 1 and 3, and tag u has 2 and 3.
constexpr std::string_view kStart =
    "append 10 11 e0 tag=t a,x -> ok 1\n"
    "append 12 13 e0 tag=u a,x -> ok 2\n"
    "append 14 15 e0 if_last=1 tag=t b,y,u -> ok 3\n";
constexpr std::string_view kTrim = "trim 20 21 e0 before=3 -> done\n";
constexpr std::string_view kForget = "trim 20 21 e0 before=4 forget -> done\n";
constexpr std::string_view kErase = "erase 20 21 e0 tag=t upto=3 -> done\n";
constexpr std::string_view kUnknown = "append 20 21 e0 tag=t c,z -> unknown\n";

struct Story {
  const char* name;
  Promise promise;
  std::string_view lead_up;
  std::string_view wrong;
  std::string_view right;  // What a correct log could have said in its place.
};

const Story kStories[] = {
    {"LostRecordsNumberIsUsedAgain", Promise::kDurable, "", "append 30 31 e0 tag=v a,x -> ok 3",
     "append 30 31 e0 tag=v a,x -> ok 4"},
    {"ScanSkipsAnAcknowledgedRecord", Promise::kDurable, "",
     "read 30 31 e0 limit=9 -> page 3 3 end 1,5,t,a,x 3,5,t,b,y,u",
     "read 30 31 e0 limit=9 -> page 3 3 end 1,5,t,a,x 2,5,u,a,x 3,5,t,b,y,u"},
    {"DataChanges", Promise::kDurable, "", "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,a,flipped",
     "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,a,x"},
    {"ErasedDataIsRead", Promise::kErasing, kErase, "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,a,x",
     "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,$erased,0"},
    {"ErasedDataIsReadUnderAFurtherTag", Promise::kErasing, kErase,
     "read 30 31 e0 tag=u after=2 limit=1 -> page 3 3 end 3,5,t,b,y,u",
     "read 30 31 e0 tag=u after=2 limit=1 -> page 3 3 end 3,5,t,$erased,0,u"},
    {"AnErasedTagReadsWithNoError", Promise::kErasing, kErase,
     "read 30 31 e0 tag=t limit=1 -> page 3 1 more 1,5,t,$erased,0",
     "read 30 31 e0 tag=t limit=1 -> trimmed 2"},
    {"AnErasedTagLooksNew", Promise::kFreshReads, kErase, "read 30 31 e0 tag=t limit=9 -> page 3 3 end",
     "read 30 31 e0 tag=t limit=9 -> trimmed 4"},
    {"AnErasureTakesAnotherTagsRecord", Promise::kDurable, kErase,
     "read 30 31 e0 after=1 limit=1 -> page 3 2 more 2,5,u,$erased,0",
     "read 30 31 e0 after=1 limit=1 -> page 3 2 more 2,5,u,a,x"},
    {"AnErasureTakesALaterRecord", Promise::kDurable,
     "erase 20 21 e0 tag=t upto=3 -> done\nappend 22 23 e0 tag=t c,z -> ok 4\n",
     "read 30 31 e0 tag=t after=3 limit=9 -> trimmed 5",
     "read 30 31 e0 tag=t after=3 limit=9 -> page 4 4 end 4,5,t,c,z"},
    {"ARetryBringsAnErasedRecordBack", Promise::kExactlyOnce, kErase, "append 30 31 e0 tag=t a,x -> ok 4",
     "append 30 31 e0 tag=t a,x -> trimmed 1"},
    {"AnErasedRecordIsConfirmed", Promise::kErasing, kErase, "append 30 31 e0 tag=t a,x -> duplicate 1",
     "append 30 31 e0 tag=t a,x -> trimmed 1"},
    {"ANewIdIsRefusedAfterAnErasure", Promise::kTrim, kErase, "append 30 31 e0 tag=t c,z -> trimmed 1",
     "append 30 31 e0 tag=t c,z -> ok 4"},
    {"ANewIdIsRefusedWhereTheLogHasAnUnseenRecord", Promise::kTrim,
     "append 16 17 e0 tag=t d,z -> unknown\nerase 20 21 e0 tag=t upto=4 -> done\nread 22 23 e0 limit=0 -> "
     "page 4 0 end\n",
     "append 30 31 e0 tag=t c,z -> trimmed 1", "append 30 31 e0 tag=t d,z -> trimmed 1"},
    {"ANewIdIsRefusedWhereOnlyATombstoneWasSeen", Promise::kTrim,
     "append 16 17 e0 tag=t d,z -> unknown\nerase 20 21 e0 tag=t upto=4 -> done\n"
     "read 22 23 e0 after=3 limit=1 -> page 4 4 end 4,5,t,$erased,0\n",
     "append 30 31 e0 tag=t c,z -> trimmed 1", "append 30 31 e0 tag=t d,z -> trimmed 1"},
    {"ARetryIsRefusedForAnErasureThatCameBeforeItsFirstAttempt", Promise::kTrim,
     "erase 20 21 e0 tag=t upto=3 -> done\nappend 22 23 e0 tag=t c,z -> unknown\nread 24 25 e0 limit=0 -> "
     "page 4 0 end\n",
     "append 30 31 e0 tag=t c,z -> trimmed 1", "append 30 31 e0 tag=t c,z -> duplicate 4"},
    {"AnErasedRetryNamesATrimThatNoOneAskedFor", Promise::kTrim, kErase,
     "append 30 31 e0 tag=t a,x -> trimmed 4", "append 30 31 e0 tag=t a,x -> trimmed 1"},
    {"AnUnansweredErasureTakesALaterRecord", Promise::kDurable,
     "erase 20 21 e0 tag=t upto=3 -> unknown\nappend 22 23 e0 tag=t c,z -> ok 4\n",
     "read 30 31 e0 after=3 limit=9 -> page 4 4 end 4,5,t,$erased,0",
     "read 30 31 e0 after=3 limit=9 -> page 4 4 end 4,5,t,c,z"},
    {"DataComesBackAfterItsTombstone", Promise::kErasing,
     "erase 20 21 e0 tag=t upto=3 -> unknown\nread 22 23 e0 limit=1 -> page 3 1 more 1,5,t,$erased,0\n",
     "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,a,x",
     "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,$erased,0"},
    {"ATombstoneLosesAFurtherTag", Promise::kDurable, kErase,
     "read 30 31 e0 after=2 limit=1 -> page 3 3 end 3,5,t,$erased,0",
     "read 30 31 e0 after=2 limit=1 -> page 3 3 end 3,5,t,$erased,0,u"},
    {"ReadingOnAfterAnErasureSkipsALiveRecord", Promise::kDurable,
     "append 16 17 e0 tag=u c,z -> ok 4\nerase 20 21 e0 tag=u upto=4 -> done\n",
     "read 30 31 e0 tag=u limit=9 -> trimmed 5", "read 30 31 e0 tag=u limit=9 -> trimmed 3"},
    {"ALiveLatestRecordIsHiddenByAnErasedOne", Promise::kDurable, "erase 20 21 e0 tag=u upto=3 -> done\n",
     "read 30 31 e0 tag=u limit=1 backward -> trimmed 3",
     "read 30 31 e0 tag=u limit=2 backward -> trimmed 3"},
    {"AReadByIdMeetsAnotherErasedRecord", Promise::kDurable, kErase,
     "read 30 31 e0 tag=t id=a limit=1 -> trimmed 4", "read 30 31 e0 tag=t id=a limit=1 -> trimmed 2"},
    {"PrefixMissesAFurtherTag", Promise::kExactReads, "",
     "read 30 31 e0 limit=9 prefix=u -> page 3 3 end 2,5,u,a,x",
     "read 30 31 e0 limit=9 prefix=u -> page 3 3 end 2,5,u,a,x 3,5,t,b,y,u"},
    {"PrefixLetsAnotherTagThrough", Promise::kExactReads, "",
     "read 30 31 e0 limit=9 prefix=v -> page 3 3 end 2,5,u,a,x",
     "read 30 31 e0 limit=9 prefix=v -> page 3 3 end"},
    {"TwoSharesHaveOneTag", Promise::kExactReads,
     "read 20 21 e0 limit=1 share=0/2 -> page 3 1 more 1,5,t,a,x\n",
     "read 30 31 e0 after=2 limit=9 share=1/2 -> page 3 3 end 3,5,t,b,y,u",
     "read 30 31 e0 after=2 limit=9 share=1/2 -> page 3 3 end"},
    {"ShareSkipsARecordOfItsTag", Promise::kExactReads, "",
     "read 30 31 e0 limit=9 share=0/2 -> page 3 3 end 1,5,t,a,x",
     "read 30 31 e0 limit=9 share=0/2 -> page 3 3 end 2,5,u,a,x"},
    {"NoShareHasATag", Promise::kExactReads, "read 20 21 e0 upto=1 limit=9 share=0/2 -> page 1 1 end\n",
     "read 30 31 e0 upto=1 limit=9 share=1/2 -> page 1 1 end",
     "read 30 31 e0 upto=1 limit=9 share=1/2 -> page 1 1 end 1,5,t,a,x"},
    {"ScanPassesOverATrim", Promise::kTrim, kTrim, "read 30 31 e0 limit=9 prefix=v -> page 3 3 end",
     "read 30 31 e0 limit=9 prefix=v -> trimmed 3"},
    {"BatchEndsTooSoon", Promise::kBatches, "append 20 21 e0 tag=v a,x b,x -> ok 4\n",
     "read 30 31 e0 after=3 limit=9 batches -> page 5 5 end 4,5,v,a,x 5,5,v,b,x",
     "read 30 31 e0 after=3 limit=9 batches -> page 5 5 end 4+,5,v,a,x 5,5,v,b,x"},
    {"TrimThatNoOneAskedFor", Promise::kDurable, "", "read 30 31 e0 limit=1 -> trimmed 2", ""},
    {"ReadersDisagree", Promise::kOneOrder,
     "append 20 21 e0 tag=t c,z -> unknown\nappend 20 21 e0 tag=t d,z -> unknown\n"
     "read 22 23 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z\n",
     "read 30 31 e1 after=3 limit=1 -> page 4 4 end 4,5,t,d,z",
     "read 30 31 e1 after=3 limit=1 -> page 4 4 end 4,5,t,c,z"},
    {"RecordAppearsBelowOneThatWasRead", Promise::kOneOrder,
     "append 20 21 e0 tag=t c,z -> unknown\nread 22 23 e0 limit=0 -> page 4 0 end\n",
     "append 30 31 e0 tag=v a,x -> ok 4", "append 30 31 e0 tag=v a,x -> ok 5"},
    {"StaleTail", Promise::kFreshReads, "", "read 30 31 e1 limit=0 -> page 2 0 end",
     "read 15 31 e1 limit=0 -> page 2 0 end"},
    {"StaleNothingThere", Promise::kFreshReads, "", "read 30 31 e1 tag=u limit=1 backward -> page 3 0 end",
     "read 30 31 e1 tag=v limit=1 backward -> page 3 0 end"},
    {"FurtherTagMissesItsRecord", Promise::kFreshReads, "",
     "read 30 31 e1 tag=u limit=1 backward -> page 3 1 more 2,5,u,a,x",
     "read 30 31 e1 tag=u limit=1 backward -> page 3 2 more 3,5,t,b,y,u"},
    {"ReadByIdFindsNothing", Promise::kFreshReads, "", "read 30 31 e1 tag=t id=b limit=1 -> page 3 3 end",
     "read 30 31 e1 tag=u id=b limit=1 -> page 3 3 end"},
    {"StaleBeyondTail", Promise::kFreshReads, "", "read 30 31 e1 upto=3 limit=1 -> beyond_tail 2",
     "read 30 31 e1 upto=4 limit=1 -> beyond_tail 3"},
    {"RetryMakesASecondRecord", Promise::kExactlyOnce, "", "append 30 31 e1 tag=t a,x -> ok 4",
     "append 30 31 e1 tag=t a,x -> duplicate 1"},
    {"BothTwinsAreFirst", Promise::kExactlyOnce, "", "append 10 31 e1 tag=t a,x -> ok 1",
     "append 10 31 e1 tag=t a,x -> duplicate 1"},
    {"OtherContentIsADuplicate", Promise::kExactlyOnce, "", "append 30 31 e1 tag=t b,y -> duplicate 3",
     "append 30 31 e1 tag=t b,y -> id_reused 3"},
    {"SameContentIsReused", Promise::kExactlyOnce, "", "append 30 31 e1 tag=t b,y,u,u -> id_reused 3",
     "append 30 31 e1 tag=t b,y,u,u -> duplicate 3"},
    {"WinnersRetryConflicts", Promise::kExactlyOnce, "",
     "append 30 31 e1 if_last=1 tag=t b,y,u -> conflict 3",
     "append 30 31 e1 if_last=1 tag=t c,y -> conflict 3"},
    {"CutOffEngineReadsTheTail", Promise::kCutOff, "cutoff 20 40 e1\n",
     "read 30 31 e1 limit=0 -> page 3 0 end", "read 30 31 e1 upto=1 limit=1 -> page 1 1 end 1,5,t,a,x"},
    {"CutOffEngineAppends", Promise::kCutOff, "cutoff 20 40 e1\n", "append 30 31 e1 tag=v a,x -> ok 4",
     "append 30 41 e1 tag=v a,x -> ok 4"},
    {"NumberIsSkipped", Promise::kDense, kUnknown, "append 30 31 e0 tag=v a,x -> ok 6",
     "append 30 31 e0 tag=v a,x -> ok 5"},
    {"NumberIsSkippedBesideADispatcher", Promise::kDense,
     "read 20 21 e0 after=3 limit=1 -> page 4 4 end 4,5,$workflows/dispatchers,a,x\n",
     "append 30 31 e0 tag=v a,x -> ok 6",
     "append 30 31 e0 tag=v a,x -> ok 6\ntrim 32 33 e0 before=6 -> done"},
    {"NumberIsSkippedBeforeATrim", Promise::kDense, "trim 32 33 e0 before=6 -> done\n",
     "append 30 31 e0 tag=v a,x -> ok 6",
     "append 30 31 e0 tag=w a,x b,x -> ok 4\nappend 30 34 e0 tag=v a,x -> ok 6"},
    {"NumberIsSkippedByACallThatATrimOvertook", Promise::kDense, "trim 32 33 e0 before=5 -> done\n",
     "append 30 34 e0 tag=v a,x -> ok 5",
     "append 30 34 e0 tag=v a,x -> duplicate 5\nappend 33 34 e0 tag=v a,x -> ok 5"},
    {"OneCallFillsAHoleAndMakesItsOwnDuplicate", Promise::kDense, "trim 32 33 e0 before=5 -> done\n",
     "append 30 34 e0 tag=v a,x -> duplicate 5", "append 30 34 e0 tag=v a,x -> duplicate 4"},
    {"AnUnknownCallFillsAHoleBesideItsRecord", Promise::kDense, kUnknown,
     "read 30 31 e0 after=4 limit=1 -> page 5 5 end 5,5,t,c,z",
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z"},
    {"ADatedCallRepeatsARecordFromItsDateOn", Promise::kExactlyOnce, kTrim,
     "append 30 31 e0 since=1 tag=t a,x -> ok 4", "append 30 31 e0 since=3 tag=t a,x -> ok 4"},
    {"ADatedCallRepeatsARecordThatWasHeldAtItsStart", Promise::kExactlyOnce,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 -> done\n"
     "release 32 33 e0 tag=t upto=4 -> done\n",
     "append 30 35 e0 since=5 tag=t a,x -> ok 5", "append 30 35 e0 since=5 tag=t a,x -> trimmed 5"},
    {"ADatedCallRepeatsARecordThatWasReadDuringIt", Promise::kExactlyOnce,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 -> done\n"
     "release 18 34 e0 tag=t upto=4 -> done\nread 31 32 e0 tag=t limit=1 -> page 4 1 more 1,5,t,a,x\n",
     "append 30 35 e0 since=5 tag=t a,x -> ok 5", "append 33 35 e0 since=5 tag=t a,x -> ok 5"},
    {"ARecordComesBackAfterARetentionsTrim", Promise::kTrim,
     "trim 20 21 e0 before=3 -> unknown\nread 22 23 e0 limit=1 -> trimmed 3\n",
     "read 30 31 e0 tag=t limit=1 -> page 3 1 more 1,5,t,a,x",
     "read 22 31 e0 tag=t limit=1 -> page 3 1 more 1,5,t,a,x"},
    {"ASecondReleaseBringsRecordsBack", Promise::kTrim,
     "append 16 17 e0 hold tag=v a,x -> ok 4\ntrim 18 19 e0 before=5 -> done\n"
     "release 20 21 e0 tag=v upto=4 -> unknown\nread 22 23 e0 tag=v limit=9 -> trimmed 5\n",
     "read 30 31 e0 tag=v limit=9 -> page 4 4 end 4,5,v,a,x", "read 30 31 e0 tag=v limit=9 -> trimmed 5"},
    {"AHeldTagsFloorFalls", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 18 19 e0 before=5 -> done\n"
     "release 20 21 e0 tag=t before=4 -> unknown\nread 22 23 e0 tag=t limit=9 -> trimmed 4\n",
     "read 30 31 e0 tag=t limit=9 -> trimmed 2", "read 30 31 e0 tag=t limit=9 -> trimmed 4"},
    {"AForgottenTagComesBack", Promise::kTrim,
     "trim 20 21 e0 before=4 forget -> unknown\nread 22 23 e0 tag=t limit=9 -> page 3 3 end\n",
     "append 30 31 e0 tag=t a,x -> duplicate 1", "append 30 31 e0 tag=t a,x -> ok 4"},
    {"AnOvertakenReleaseIsAcknowledgedAndIgnored", Promise::kTrim,
     "append 16 17 e0 hold tag=v a,x -> ok 4\ntrim 18 19 e0 before=5 -> done\n"
     "release 20 25 e0 tag=v upto=4 -> done\nappend 22 23 e0 hold tag=v b,x -> ok 5\n",
     "read 30 31 e0 tag=v limit=9 -> page 5 5 end 4,5,v,a,x 5,5,v,b,x",
     "read 30 31 e0 tag=v limit=9 -> trimmed 5"},
    {"AReleaseConflictsWithNoLaterHold", Promise::kConditions, "append 16 17 e0 hold tag=t c,z -> ok 4\n",
     "release 30 31 e0 tag=t upto=4 -> conflict 4", "release 30 31 e0 tag=t upto=3 -> conflict 4"},
    {"AGiveUpConflictsWithAHoldThatOnlyProlongs", Promise::kConditions,
     "append 16 17 e0 hold tag=t c,z -> ok 4\nappend 18 19 e0 hold tag=t d,z -> ok 5\n",
     "release 30 31 e0 tag=t upto=4 before=2 -> conflict 5",
     "release 30 31 e0 tag=t upto=3 before=2 -> conflict 5"},
    {"AReleasingAppendConflictsWithNoLaterHold", Promise::kConditions,
     "append 16 17 e0 hold tag=t c,z -> ok 4\n", "append 30 31 e0 upto=4 release tag=t d,z -> conflict 4",
     "append 30 31 e0 upto=3 release tag=t d,z -> conflict 4"},
    {"ALateReleasingAppendEndsALaterHold", Promise::kTrim,
     "append 16 17 e0 upto=3 release tag=t d,z -> unknown\nappend 18 19 e0 hold tag=t c,z -> ok 4\n"
     "trim 20 21 e0 before=6 -> done\n",
     "read 30 31 e0 tag=t limit=1 -> trimmed 6", "read 30 31 e0 tag=t limit=1 -> page 5 1 more 1,5,t,a,x"},
    {"APageWithNoRoomSaysMoreOfAnUnusedTag", Promise::kExactReads, "",
     "read 30 31 e0 tag=v limit=0 -> page 3 0 more", "read 30 31 e0 tag=v limit=0 -> page 3 3 end"},
    {"APageWithNoRoomDeniesARecord", Promise::kFreshReads, "", "read 30 31 e0 tag=t limit=0 -> page 3 3 end",
     "read 30 31 e0 tag=t limit=0 -> page 3 0 more"},
    {"APageWithNoRoomMeetsAnErasureOfAnotherTag", Promise::kDurable, kErase,
     "read 30 31 e0 tag=u limit=0 -> trimmed 3", "read 30 31 e0 tag=t limit=0 -> trimmed 2"},
    {"NumberIsSkippedAfterATrim", Promise::kDense, kTrim, "append 30 31 e0 tag=v a,x -> ok 5",
     "append 30 31 e0 tag=v a,x -> ok 4"},
    {"StrayOfAnAcknowledgedCallLandsAfterATrim", Promise::kExactlyOnce, kTrim,
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,a,x",
     "append 22 23 e0 tag=t a,x -> unknown\nread 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,a,x"},
    {"StrayOfADuplicateLandsAfterATrim", Promise::kExactlyOnce,
     "append 16 17 e0 tag=t a,x -> duplicate 1\ntrim 20 21 e0 before=3 -> done\n",
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,a,x", ""},
    {"OvertakenCallMakesASecondRecord", Promise::kExactlyOnce,
     "read 21 22 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z\ntrim 23 24 e0 before=5 -> done\n",
     "append 20 30 e0 tag=t c,z -> ok 5", "append 20 30 e0 tag=t c,z -> unknown"},
    {"UnknownCallMakesTwoRecords", Promise::kExactlyOnce,
     "append 20 21 e0 tag=t c,z -> unknown\nread 22 23 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z\n"
     "trim 24 25 e0 before=5 -> done\n",
     "read 30 31 e0 after=4 limit=1 -> page 5 5 end 5,5,t,c,z",
     "append 26 27 e0 tag=t c,z -> unknown\nread 30 31 e0 after=4 limit=1 -> page 5 5 end 5,5,t,c,z"},
    {"DuplicateOfATrimmedRecord", Promise::kTrim, kTrim, "append 30 31 e0 tag=t a,x -> duplicate 1",
     "append 30 31 e0 tag=t a,x -> trimmed 3"},
    {"AppendMeetsATrimThatNoOneAskedFor", Promise::kTrim, kTrim, "append 30 31 e0 tag=t a,x -> trimmed 4",
     ""},
    {"RetryOfAKeptRecordIsTrimmed", Promise::kExactlyOnce, kTrim, "append 30 31 e0 tag=t b,y,u -> trimmed 3",
     "append 30 31 e0 tag=t b,y,u -> duplicate 3"},
    {"AppendToATagThatLostNothingIsTrimmed", Promise::kTrim, kTrim, "append 30 31 e0 tag=v a,x -> trimmed 3",
     ""},
    {"RetryOfAPartlyTrimmedBatchIsReused", Promise::kExactlyOnce,
     "append 16 17 e0 tag=v a,x b,x -> ok 4\ntrim 20 21 e0 before=5 -> done\n",
     "append 30 31 e0 tag=v a,x b,x -> id_reused 5", "append 30 31 e0 tag=v a,x b,x -> trimmed 5"},
    {"ScanHasAGap", Promise::kDense,
     "append 20 21 e0 tag=t c,z -> unknown\nappend 22 23 e0 tag=v a,x -> ok 5\n",
     "read 30 31 e0 after=3 limit=9 -> page 5 5 end 5,5,v,a,x",
     "read 30 31 e0 after=3 limit=9 -> page 5 5 end 4,5,t,c,z 5,5,v,a,x"},
    {"TwoWinOnlyIfEmpty", Promise::kConditions, "append 20 40 e0 if_last=0 tag=v a,x -> ok 4\n",
     "append 20 40 e1 if_last=0 tag=v b,x -> ok 5", "append 20 40 e1 if_last=0 tag=v b,x -> conflict 4"},
    {"ConditionIgnoresAFurtherTag", Promise::kConditions, "", "append 30 31 e0 if_last=2 tag=u c,x -> ok 4",
     "append 30 31 e0 if_last=3 tag=u c,x -> ok 4"},
    {"UnknownAppendBreaksItsCondition", Promise::kConditions,
     "append 20 21 e0 if_last=1 tag=t c,z -> unknown\n",
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z",
     "read 30 31 e0 after=3 limit=1 -> page 3 3 end"},
    {"ConflictGivesAStaleLast", Promise::kConditions, "", "append 30 31 e0 if_last=0 tag=t c,x -> conflict 1",
     "append 14 31 e0 if_last=0 tag=t c,x -> conflict 1"},
    {"ConflictWithAnotherTag", Promise::kConditions, "", "append 30 31 e0 if_last=0 tag=v c,x -> conflict 3",
     ""},
    {"NeedlessConflict", Promise::kConditions, "", "append 30 31 e0 if_last=3 tag=t c,x -> conflict 3", ""},
    {"RefusedAppendIsApplied", Promise::kOutcomes, "append 20 21 e0 tag=t c,z -> not_applied\n",
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z", ""},
    {"BatchIsInterleaved", Promise::kBatches,
     "append 20 21 e0 tag=t c,z d,z -> unknown\nappend 20 21 e0 tag=v a,x -> unknown\n",
     "read 30 31 e0 after=3 limit=9 -> page 6 6 end 4,5,t,c,z 5,5,v,a,x 6,5,t,d,z",
     "read 30 31 e0 after=3 limit=9 -> page 6 6 end 4,5,t,c,z 5,5,t,d,z 6,5,v,a,x"},
    {"HalfABatchEndsTheLog", Promise::kBatches, "append 20 21 e0 tag=t c,z d,z -> unknown\n",
     "read 30 31 e0 after=3 limit=9 -> page 4 4 end 4,5,t,c,z",
     "read 30 31 e0 after=3 upto=4 limit=9 -> page 4 4 end 4,5,t,c,z"},
    {"SnapshotSplitsABatch", Promise::kBatches, "append 20 40 e0 tag=t c,z d,z -> ok 4\n",
     "read 30 31 e0 limit=0 -> page 4 0 end", "read 30 31 e0 limit=0 -> page 5 0 end"},
    {"RecordFromNowhere", Promise::kExactReads, kUnknown,
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,other",
     "read 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z"},
    {"RecordOfAnotherTag", Promise::kExactReads, "", "read 30 31 e0 tag=v limit=9 -> page 3 3 end 1,5,t,a,x",
     ""},
    {"RecordPastTheSnapshot", Promise::kExactReads, "",
     "read 30 31 e0 tag=t upto=2 limit=9 -> page 2 2 end 1,5,t,a,x 3,5,t,b,y,u",
     "read 30 31 e0 tag=t upto=2 limit=9 -> page 2 2 end 1,5,t,a,x"},
    {"MoreWithNothingLeft", Promise::kExactReads, "",
     "read 30 31 e0 tag=t upto=2 limit=1 -> page 2 1 more 1,5,t,a,x",
     "read 30 31 e0 tag=t upto=3 limit=1 -> page 3 2 more 1,5,t,a,x"},
    {"CursorStandsStill", Promise::kExactReads, "", "read 30 31 e0 tag=v limit=1 -> page 3 0 end", ""},
    {"TimeRunsBackward", Promise::kExactReads, "",
     "read 30 31 e0 limit=2 -> page 3 2 more 1,5,t,a,x 2,4,u,a,x", ""},
    {"TrimmedHistoryLooksComplete", Promise::kTrim, kTrim,
     "read 30 31 e0 tag=t limit=9 -> page 3 3 end 3,5,t,b,y,u", "read 30 31 e0 tag=t limit=9 -> trimmed 3"},
    {"TrimmedTagLooksNew", Promise::kTrim, "trim 20 21 e0 before=4 -> done\n",
     "read 30 31 e0 tag=t limit=1 backward -> page 3 0 end",
     "read 30 31 e0 tag=t limit=1 backward -> trimmed 4"},
    {"OnlyIfEmptyWinsAfterATrim", Promise::kConditions, "trim 20 21 e0 before=4 -> done\n",
     "append 30 31 e0 if_last=0 tag=t c,x -> ok 4", "append 30 31 e0 if_last=0 tag=t c,x -> conflict 3"},
    {"ForgettingTakesATagWithKeptRecords", Promise::kTrim, "trim 20 21 e0 before=3 forget -> done\n",
     "read 30 31 e0 tag=t limit=9 -> page 3 3 end 3,5,t,b,y,u", "read 30 31 e0 tag=t limit=9 -> trimmed 3"},
    {"TagThatLostNothingIsTrimmed", Promise::kTrim, kTrim, "read 30 31 e0 tag=t after=1 limit=9 -> trimmed 3",
     "read 30 31 e0 tag=t after=1 limit=9 -> page 3 3 end 3,5,t,b,y,u"},
    {"KeptLatestIsTrimmed", Promise::kTrim, kTrim, "read 30 31 e0 tag=t limit=1 backward -> trimmed 3",
     "read 30 31 e0 tag=t limit=2 backward -> trimmed 3"},
    {"TrimmedRecordIsRead", Promise::kTrim, kTrim, "read 30 31 e0 limit=1 -> page 3 1 more 1,5,t,a,x",
     "read 30 31 e0 upto=3 limit=1 -> page 3 1 more 1,5,t,a,x"},
    {"TrimForgetsAKeptId", Promise::kExactlyOnce, kTrim, "append 30 31 e0 tag=t b,y,u -> ok 4",
     "append 30 31 e0 tag=t a,x -> ok 4"},
    {"ConflictHidesARecordThatIsKept", Promise::kOutcomes,
     "trim 20 21 e0 before=5 -> unknown\nread 16 17 e0 after=3 limit=1 -> page 4 4 end 4,5,v,a,x\n",
     "append 14 19 e0 if_last=0 tag=v a,x -> conflict 4", "append 14 19 e0 if_last=0 tag=v a,x -> unknown"},
    {"ConflictHidesItsOwnTrimmedRecord", Promise::kOutcomes,
     "trim 20 21 e0 before=5 -> unknown\nread 16 17 e0 after=3 limit=1 -> page 4 4 end 4,5,v,a,x\n",
     "append 14 22 e0 if_last=0 tag=v a,x -> conflict 4", "append 14 22 e0 if_last=0 tag=v a,x -> unknown"},
    {"ConflictLandsAfterAForgetting", Promise::kOutcomes,
     "trim 20 21 e0 before=4 forget -> done\nread 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,c,z\n",
     "append 16 17 e0 if_last=0 tag=t c,z -> conflict 3", "append 16 17 e0 if_last=0 tag=t c,z -> unknown"},
    {"ReusedIdLandsAfterATrim", Promise::kOutcomes,
     "trim 20 21 e0 before=3 -> done\nread 30 31 e0 after=3 limit=1 -> page 4 4 end 4,5,t,a,z\n",
     "append 16 17 e0 tag=t a,z -> id_reused 1", "append 16 17 e0 tag=t a,z -> unknown"},
    {"RefusalAccountsForASkippedNumber", Promise::kDense,
     "append 20 34 e0 if_last=2 tag=t c,z -> conflict 3\ntrim 32 33 e0 before=6 -> done\n",
     "append 30 31 e0 tag=v a,x -> ok 5", "append 30 31 e0 tag=v a,x b,x -> ok 4"},
    {"HeldTagIsTrimmed", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\n",
     "read 30 31 e1 tag=t limit=9 -> trimmed 5",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end 1,5,t,a,x 3,5,t,b,y,u 4,5,t,c,z"},
    {"HeldTagIsForgotten", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\n",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end", "read 30 31 e1 tag=u limit=9 -> page 4 4 end"},
    {"HeldIdMakesASecondRecord", Promise::kExactlyOnce,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\n",
     "append 30 31 e1 tag=t a,x -> ok 5", "append 30 31 e1 tag=t a,x -> duplicate 1"},
    {"HoldBringsATrimmedRecordBack", Promise::kTrim,
     "trim 16 17 e0 before=2 -> done\nappend 20 21 e0 hold tag=t c,z -> ok 4\n",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end 1,5,t,a,x 3,5,t,b,y,u 4,5,t,c,z",
     "read 30 31 e1 tag=t limit=9 -> trimmed 2"},
    {"ReleasedTagIsStillRead", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\nrelease 22 23 e0 tag=t "
     "upto=4 -> done\n",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end 1,5,t,a,x 3,5,t,b,y,u 4,5,t,c,z",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end"},
    {"ReleaseTakesRecordsBeforeItsTrim", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\nappend 22 23 e0 release "
     "tag=t d,z -> ok 5\n",
     "read 30 31 e1 tag=t upto=4 limit=9 -> trimmed 5",
     "read 30 31 e1 tag=t upto=4 limit=9 -> page 4 4 end 1,5,t,a,x 3,5,t,b,y,u 4,5,t,c,z"},
    // It goes by the tag's last record as of its `upto`, or by a later one.
    {"ALateReleaseIsTrimmedWithNothingLost", Promise::kTrim,
     "append 16 17 e0 hold tag=v a,x -> ok 4\nappend 16 17 e0 tag=w a,x b,x -> ok 5\nappend 18 19 e0 tag=v "
     "b,x -> ok 7\n"
     "release 20 21 e0 tag=v upto=6 -> done\ntrim 22 23 e0 before=6 -> done\n",
     "read 30 31 e0 tag=v after=4 limit=9 -> trimmed 6", "read 30 31 e0 tag=v limit=9 -> trimmed 6"},
    {"GivenUpRecordIsStillRead", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 forget -> done\nrelease 22 23 e0 tag=t "
     "before=2 -> done\n",
     "read 30 31 e1 tag=t limit=9 -> page 4 4 end 1,5,t,a,x 3,5,t,b,y,u 4,5,t,c,z",
     "read 30 31 e1 tag=t limit=9 -> trimmed 2"},
    {"TrimmedLeadsPastHeldRecords", Promise::kTrim,
     "append 16 17 e0 hold tag=t c,z -> ok 4\ntrim 20 21 e0 before=5 -> done\nrelease 22 23 e0 tag=t "
     "before=2 -> done\n",
     "read 30 31 e1 tag=t limit=9 -> trimmed 5", "read 30 31 e1 tag=t limit=9 -> trimmed 2"},
    {"ReaderSkipsAForgottenRecord", Promise::kTrim, kForget,
     "read 30 31 e0 tag=t after=1 limit=9 -> page 3 3 end",
     "read 30 31 e0 tag=t after=1 limit=9 -> trimmed 4"},
    {"ForgettingStopsAReaderThatHasPassedIt", Promise::kTrim, kForget,
     "read 30 31 e0 tag=v after=3 limit=9 -> trimmed 4", "read 30 31 e0 tag=v after=2 limit=9 -> trimmed 4"},
    {"ForgottenTagIsStillTrimmed", Promise::kTrim, kForget, "read 30 31 e0 tag=t limit=9 -> trimmed 4",
     "read 30 31 e0 tag=t limit=9 -> page 3 3 end"},
    {"ForgottenTagStillConflicts", Promise::kTrim, kForget,
     "append 30 31 e0 if_last=0 tag=t c,x -> conflict 3", "append 30 31 e0 if_last=0 tag=t c,x -> ok 4"},
};

class Planted : public testing::TestWithParam<Story> {};

TEST_P(Planted, IsCaught) {
  const Story& story = GetParam();
  const CheckResult wrong = *check(with_header(text(kStart, story.lead_up, story.wrong)));
  EXPECT_THAT(wrong.breaches, Contains(Field(&Breach::promise, story.promise))) << describe(wrong);
  EXPECT_THAT(describe(wrong), HasSubstr(std::string(story.wrong)));
  const CheckResult right = *check(with_header(text(kStart, story.lead_up, story.right)));
  EXPECT_TRUE(right.ok()) << describe(right);
}

INSTANTIATE_TEST_SUITE_P(Breach, Planted, testing::ValuesIn(kStories),
                         [](const auto& story) { return story.param.name; });

TEST(Report, NamesThePromiseAndQuotesBothSides) {
  const std::string writer = with_header(kStart);
  const std::string reader = with_header("# A comment.\nread 30 31 e1 limit=0 -> page 2 0 end");
  const Source sources[] = {{"writer", writer}, {"reader", reader}};
  EXPECT_EQ(
      describe(*check(sources)),
      "Breach of promise 3 (a read sees what was acknowledged before it): an answer is as of 2, but the "
      "log had reached 3 before the call began\n"
      "    writer:4: append 14 15 e0 if_last=1 tag=t b,y,u -> ok 3\n"
      "    reader:3: read 30 31 e1 limit=0 -> page 2 0 end\n"
      "4 operations, among them 0 appends of unknown outcome. The history shows 3 of the log's 3 records.\n"
      "Breaches: 1\n");
}

TEST(Clocks, OnlyAGapWiderThanTheErrorOrdersTwoCalls) {
  const auto with_error = [](int bound) {
    return check(with_header(text(kStart, "clock_error ", bound, "\nread 30 31 e1 limit=0 -> page 2 0 end")))
        ->ok();
  };
  EXPECT_FALSE(with_error(14));
  EXPECT_TRUE(with_error(15));
}

TEST(Partial, AllowsOtherWriters) {
  const std::string_view lines = "read 30 31 e1 after=6 limit=1 -> page 7 7 end 7,5,t,a,x";
  EXPECT_FALSE(check(with_header(lines))->ok());
  EXPECT_TRUE(check(with_header(text("partial\n", lines)))->ok());
}

TEST(Partial, AllowsWhatCameBeforeTheHistoryAndNothingLater) {
  const auto holds = [](std::string_view lines) {
    return check(with_header(text("partial\nread 1 2 e0 limit=0 -> page 5 0 more\n", lines)))->ok();
  };
  EXPECT_TRUE(holds("read 30 31 e1 limit=1 -> trimmed 6"));
  EXPECT_FALSE(holds("read 30 31 e1 limit=1 -> trimmed 7"));
  EXPECT_TRUE(holds("read 30 31 e1 after=4 limit=1 -> page 5 5 end 5,5,t,$erased,x"));
  EXPECT_FALSE(holds("read 30 31 e1 after=5 limit=1 -> page 6 6 end 6,5,t,$erased,x"));
  EXPECT_TRUE(
      holds("trim 10 11 e0 before=6 -> done\nread 30 31 e1 tag=held limit=9 -> page 5 5 end 2,5,held,a,x"));
}

// A held further tag keeps a trimmed record, whose home tag has used its ID again.
TEST(Partial, AllowsATrimBetweenTwoRecordsOfThePast) {
  const auto holds = [](int tail_at_first) {
    return check(with_header(text("partial\nread 1 2 e0 limit=0 -> page ", tail_at_first, " 0 more\n",
                                  "read 30 31 e1 tag=held limit=9 -> page 5 5 end 2,5,t,a,x,held\n",
                                  "read 32 33 e1 tag=t after=3 limit=9 -> page 5 5 end 4,5,t,a,x")))
        ->ok();
  };
  EXPECT_TRUE(holds(5));
  EXPECT_FALSE(holds(1));
}

TEST(Partial, WithNoPastFindsATrimmedRecordInAReadByTag) {
  const std::string history = with_header(
      "partial\nread 1 2 e0 limit=0 -> page 5 0 more\ntrim 10 11 e0 before=6 -> done\n"
      "read 30 31 e1 tag=t limit=9 -> page 5 5 end 2,5,t,a,x");
  EXPECT_TRUE(check(history)->ok());
  const Source source{"planted", history};
  EXPECT_FALSE(check(std::span(&source, 1), {.no_past = true})->ok());
}

// Tag t gives up record 1 and is released. After `changes`, a trim passes all, and t has lost what lies below
// `floor`.
bool allows_floor(std::string_view changes, uint64_t finalized_at, uint64_t floor = 2) {
  const std::string history = with_header(
      text(kStart, "append 16 17 e0 hold tag=t c,z -> ok 4\nrelease 20 21 e0 tag=t before=2 -> done\n",
           "append 22 23 e0 release tag=t d,z -> ok 5\n", changes, "trim 80 81 e0 before=7 -> done\n",
           "read 90 91 e0 tag=t limit=9 -> trimmed ", floor));
  const Source source{"planted", history};
  return check(std::span(&source, 1), {.finalized_at = finalized_at})->ok();
}

constexpr std::string_view kNewHold = "append 30 35 e0 hold tag=t e,z -> ok 6\n";

TEST(OldHolds, KeepAnEarlierGiveUpOnlyIfTheyBeganBeforeTheFinalizing) {
  EXPECT_TRUE(allows_floor(kNewHold, 40));
  EXPECT_TRUE(allows_floor(kNewHold, 31));
  EXPECT_FALSE(allows_floor(kNewHold, 30));
  EXPECT_FALSE(allows_floor(kNewHold, 0));
}

TEST(OldHolds, LoseNoMoreThanWasGivenUp) { EXPECT_FALSE(allows_floor(kNewHold, 40, 4)); }

TEST(OldHolds, AreRenewedOnlyByAReleaseAndALaterHold) {
  EXPECT_TRUE(allows_floor(text(kNewHold, "append 50 51 e0 hold tag=t f,z -> ok 7\n"), 40));
  const std::string renewed =
      text(kNewHold, "append 36 37 e0 release tag=t f,z -> ok 7\nappend 50 51 e0 hold tag=t g,z -> ok 8\n");
  EXPECT_FALSE(allows_floor(renewed, 40));
  EXPECT_TRUE(allows_floor(renewed, 60));
}

TEST(OldHolds, OfUnknownOutcomeExcuseNothingAfterALaterRelease) {
  constexpr std::string_view kChanges =
      "append 30 35 e0 hold tag=t e,z -> unknown\nappend 44 45 e0 release tag=t f,z -> ok 6\n"
      "append 50 51 e0 hold tag=t g,z -> ok 8\n";
  EXPECT_FALSE(allows_floor(kChanges, 40));
  EXPECT_TRUE(allows_floor(kChanges, 48));
}

TEST(Format, MistakesAreNamedWithTheirLine) {
  EXPECT_FALSE(check("read 1 2 e0 limit=0 -> page 0 0 end\n").ok());
  for (const char* line :
       {"fetch 1 2 e0", "read 2 1 e0 limit=0 -> unknown", "read 1 2 e0 -> unknown",
        "read 1 2 e0 limit=1 -> ok 1", "read 1 2 e0 limit=1 limt=2 -> unknown", "append 1 2 e0 tag=t -> ok 1",
        "append 1 2 e0 tag=t a,x", "append 1 2 e0 tag=t a -> ok 1",
        "append 1 2 e0 tag=t a,x -> ok 18446744073709551615"}) {
    const auto verdict = check(with_header(line));
    ASSERT_FALSE(verdict.ok()) << line;
    EXPECT_THAT(verdict.failure().message, HasSubstr(text("history:2: ", line)));
  }
}

}  // namespace
}  // namespace metalog::history
