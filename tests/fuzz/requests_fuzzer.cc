// A client's requests, sent to a simulated cluster of the real roles. Clients aren't trusted at all: whatever
// they send, no node may stop, and the next client is served.
#include "common/security/token.h"
#include "common/wire/scan.h"
#include "common/wire/watermark.h"
#include "fuzz.h"
#include "sim/cluster/cluster.h"

namespace metalog::fuzz {
namespace {

std::string record(Bytes tag, Bytes id, std::vector<Bytes> also = {}) {
  Buffer bytes;
  append_record(bytes, tag, id, also, "data");
  return std::string(bytes.view());
}

std::string admin(const wire::Command& command) { return stream_of(wire::Admin{9, 1000, encoded(command)}); }

}  // namespace

std::vector<std::string> seeds() {
  const std::string appends =
      stream_of(wire::Append{1, 1000, {}, record("a", "1") + record("a", "2")},
                wire::Append{2, 1000, SeqNum(0), record("b", "1", {"a", "c"})},
                wire::DatedAppend{3, 1000, SeqNum(1), {}, record("a", "3")},
                wire::ReleasingAppend{{5, 1000, SeqNum(1), {}, record("a", "5"), wire::HoldChange::kRelease},
                                      SeqNum(1)},
                wire::PassedAppend{4, 1000, 0, {}, {}, {}, record("a", "4")});
  const wire::Read read{.request = 3, .timeout_ms = 1000, .limit = 10, .tag = Bytes("a")};
  wire::Read backward = read;
  backward.upto = SeqNum(2);
  backward.backward = true;
  wire::Read by_id = read;
  by_id.id = Bytes("2");
  const wire::Read waiting{.request = 4, .timeout_ms = 1000, .after = SeqNum(3), .limit = 1, .wait_ms = 5};
  const Member node{"store9", Role::kStorage, "store9:1", "rack"};
  return {appends + stream_of(read, backward, by_id, waiting),
          appends +
              stream_of(wire::Scan{{.request = 3, .limit = 10}, Bytes("a"), {1, 2}, true},
                        wire::Scan{waiting, Bytes("b")}) +
              appends,
          appends + stream_of(wire::Trim{5, 1000, SeqNum(3), true}, read) + appends,
          appends + stream_of(wire::Resume{.incarnation = IncarnationId{1}, .seq = SeqNum(2)}, read),
          appends + admin(wire::StatusCommand{}) + admin(wire::TrimCommand{SeqNum(2)}),
          admin(wire::QuotaCommand{wire::Quota{"a", 5, 100, {"t"}}}) +
              admin(wire::UseReport{BootId{1}, 1, {{tenant_named("a"), 9, 1, 500}}}) + appends,
          admin(wire::AddCommand{node}) + admin(wire::DrainCommand{"store0"}) +
              admin(wire::RemoveCommand{"store9"})};
}

void run(Bytes input) {
  sim::SimCluster cluster(
      {.f = 0, .sequencers = 1, .storage_nodes = 1, .engines = 1, .engine_memory_bytes = kMiB});
  CHECK(cluster.settle());
  sim::Host& client = cluster.world().add_host("fuzzer", make_address(Role::kClient, 1));
  const Rights rights{.read = {"a"}, .append = {"a"}};
  bool administered = false;
  for (Message request; take_message(input, request) == Framing::kWhole;) {
    (void)refusal(rights, request);
    administered |= request.type == wire::Admin::kType;
    client.send(cluster.engine(0).host().address(), request);
    cluster.run_for(1ms);
  }
  cluster.run_for(20ms);
  for (const sim::Host* host : cluster.world().hosts()) CHECK(host->up() && host->boots() == 1);
  // An administrator may change the members so that the cluster waits.
  if (!administered) CHECK(cluster.engine(0).append("after/the/fuzzer", "id").ok());
}

}  // namespace metalog::fuzz
