#include "sim/random_run/audit.h"

#include "sim/random_run/lasting_fault.h"

namespace metalog::sim {
namespace {

constexpr size_t kMostTagsToRead = 24;
constexpr size_t kMostAppendsInDoubt = 5;
constexpr size_t kMostRetries = 20;

class Audit {
 public:
  Audit(SimCluster& cluster, const Workload& workload, const DamageBudget& damage, Random& random)
      : cluster_(cluster), workload_(workload), damage_(damage), random_(random) {}

  void run() {
    for (const auto step :
         {&Audit::settle, &Audit::finish_calls, &Audit::retry_abandoned, &Audit::append_to_every_shard,
          &Audit::meet_conditions, &Audit::cross_conditions, &Audit::work_around_a_fault,
          &Audit::trim_beside_a_dead_shard, &Audit::close_links, &Audit::settle, &Audit::erase_for_good,
          &Audit::lose_nodes, &Audit::read_back, &Audit::read_held, &Audit::outlast_a_forgetting,
          &Audit::give_up_ids, &Audit::forge_a_tombstone, &Audit::outlast_a_release}) {
      if (!cluster_.evidence().problems().empty()) return;
      (this->*step)();
    }
  }

 private:
  Client& any_engine() { return cluster_.engine(random_.below(cluster_.options().engines)); }

  Answer insist(const Request& request) { return any_engine().insist(request); }
  bool sound() { return cluster_.evidence().problems().empty(); }

  void settle() { cluster_.settle(); }

  void finish_calls() {
    for (size_t i = 0; i < cluster_.options().engines; ++i) {
      Client& client = cluster_.engine(i);
      if (cluster_.world().run_until([&] { return client.in_flight() == 0; })) continue;
      cluster_.evidence().problem(client.host().name(), " never answered: ", client.describe_in_flight());
    }
  }

  void retry_abandoned() {
    for (size_t i = 0; i < std::min(kMostRetries, workload_.abandoned().size()) && sound(); ++i) {
      insist(workload_.abandoned()[i]);
    }
  }

  // With a link to the next shard, where a reader is waiting.
  void append_to_every_shard() {
    const size_t shards = cluster_.options().shards;
    for (ShardId shard = 0; shard < shards && sound(); ++shard) {
      const std::string awaited = cluster_.tag_on((shard + 1) % shards, text("awaited", ++rounds_));
      Client& reader = any_engine();
      const Pending waiter = reader.start(Read{.tag = awaited, .wait = 50s});
      const SeqNum tail_before = cluster_.state().tail();
      // An append that ends in doubt may have made no record to wake the reader, so another one follows it.
      Answer appended;
      size_t appends = 0;
      do {
        appended = append_once(append_of(cluster_.tag_on(shard, "audit"),
                                         awaited + std::string(appends++, '+'), {.also = {awaited}}));
      } while (!appended.ok() && sound() && appends < kMostAppendsInDoubt);
      const bool is_certain = appends == 1;
      // Retention may take the record first, and forget it too. The history's checker judges a `trimmed`.
      const auto trimmed = [&] {
        return (is_certain ? appended.seq : tail_before + 1) < cluster_.state().trims().before;
      };
      if (!sound()) return;
      cluster_.run_until(
          "a blocking read to wake", [&] { return waiter->arrived || trimmed(); }, 10s);
      const std::vector<SeqNum> got = waiter->seqs();
      const bool is_own = !got.empty() && got.size() <= appends && (!is_certain || got[0] == appended.seq);
      if (sound() && !is_own && !(got.empty() && trimmed()))
        cluster_.evidence().problem("a reader that waited for ", appended, " got: ", *waiter);
    }
  }

  // As the clients do: all attempts have one date, until a refusal says that none has made a record.
  Answer append_once(Append append) {
    Client& writer = any_engine();
    append.since = cluster_.state().trims().before;
    bool in_doubt = false;
    Answer answer;
    for (const Time deadline = cluster_.world().now() + 20s; cluster_.world().now() < deadline;) {
      answer = writer.call(append);
      const bool trimmed = answer.error == wire::ErrorCode::kTrimmed;
      if (answer.ok() || (trimmed && (in_doubt || !answer.retry))) break;
      if (trimmed) append.since = answer.seq;
      in_doubt |= !trimmed && answer.maybe_applied;
      cluster_.run_for(100ms);
    }
    if (!answer.ok() && answer.error != wire::ErrorCode::kTrimmed)
      cluster_.evidence().problem("no progress: ", append, " -> ", answer);
    return answer;
  }

  // An open link that nobody settles would block these for good.
  void meet_conditions() {
    for (size_t i = 0; i < 4 && sound(); ++i) {
      Append append =
          append_of(workload_.tags()[i % workload_.tags().size()], text("audit", i), {.if_last = SeqNum()});
      Answer answer = insist(append);
      for (size_t tries = 0; answer.error == wire::ErrorCode::kConflict && tries < 20; ++tries) {
        append.if_last = answer.seq;
        answer = insist(append);
      }
      if (sound() && !answer.ok())
        cluster_.evidence().problem("a condition never holds: ", append, " -> ", answer);
    }
  }

  // Each waits for the other's link. A deadlock would end only at their deadlines.
  void cross_conditions() {
    const std::string one = cluster_.tag_on(0, "cross");
    const std::string other = cluster_.tag_on(cluster_.options().shards - 1, "crossed");
    const std::array calls{any_engine().start(append_of(one, "x", {.also = {other}, .if_last = SeqNum()})),
                           any_engine().start(append_of(other, "x", {.also = {one}, .if_last = SeqNum()}))};
    for (const Pending& call : calls) {
      const Answer answer = any_engine().await(call);
      if (answer.error == wire::ErrorCode::kUnavailable) cluster_.evidence().problem("a deadlock: ", answer);
    }
  }

  void work_around_a_fault() {
    if (random_.chance(0.5) || !cluster_.settle()) return;
    const LastingFault fault(cluster_, random_);
    append_to_every_shard();
    // Now and then long enough for a cure that is unstable to come undone.
    cluster_.run_for(random_.chance(0.1) ? 4s : 0s);
    append_to_every_shard();
  }

  // Then no command is confirmed. A new leader doesn't even commit one.
  bool lacks_witnesses() {
    const auto is_up = [&](Address loop) { return cluster_.host_at(loop).up(); };
    const std::vector<WitnessSet>& sets = cluster_.state().panel().sets;
    return !sets.empty() && std::ranges::none_of(sets, [&](const WitnessSet& set) {
      return static_cast<size_t>(std::ranges::count_if(set, is_up)) >=
             witnesses_to_write(set, cluster_.state().f());
    });
  }

  bool has_later_term(Term earlier) {
    return std::ranges::any_of(cluster_.hosts(Role::kSequencer),
                               [&](Host* host) { return host->metric("sequencer_term") > earlier.value; });
  }

  // All replicas of a shard go down amid appends with links to it and from it. The history shows afterwards
  // whether those links have learned their records' numbers.
  void trim_beside_a_dead_shard() {
    const ShardId shards = cluster_.options().shards;
    if (shards == 1 || random_.chance(0.7) || !cluster_.settle()) return;
    const ShardId dead = random_.below(shards);
    const ShardId other = (dead + 1 + random_.below(shards - 1)) % shards;
    std::vector<Node*> victims = cluster_.followers(dead);
    victims.push_back(&cluster_.primary(dead));
    std::vector<std::string> linked;
    for (size_t i = 0; i < 8; ++i) {
      const auto [home, away] = i % 4 == 0 ? std::pair(dead, other) : std::pair(other, dead);
      linked.push_back(cluster_.tag_on(away, text("outage", i)));
      const bool held = random_.chance(0.5) &&
                        insist(append_of(linked.back(), "hold", {.hold = wire::HoldChange::kHold})).ok();
      any_engine().start(append_of(cluster_.tag_on(home, "outage"), text(i, held), {.also = {linked.back()}}),
                         1s);
      cluster_.run_for(any_scale(random_, 100us, 5ms));
    }
    cluster_.world().trace("FAULT", "all replicas of shard ", dead, " lose power");
    const Term term = cluster_.state().term();
    for (const Node* node : victims) node->power_loss();
    cluster_.run_for(100ms);
    const Trim trim{cluster_.state().tail() + 1};
    Client& client = any_engine();
    const bool must_wait = !client.call(trim).ok() && lacks_witnesses();
    if (must_wait && !has_later_term(term))
      cluster_.run_until("the trim to take effect",
                         [&] { return cluster_.state().trims().before >= trim.before; });
    if (!must_wait) client.insist(trim);
    cluster_.run_for(any_scale(random_, 100ms, 5s));
    for (const Node* node : victims) node->boot();
    cluster_.settle();
    if (must_wait) client.insist(trim);
    for (size_t i = 0; i < linked.size() && sound(); ++i) {
      read_all(linked[i]);
      insist(append_of(linked[i], "after", {.if_last = SeqNum()}));
    }
  }

  void close_links() {
    const auto keeps_none = [](const Host* host) {
      return !host->up() || host->metric("storage_open_links") + host->metric("storage_completions") == 0;
    };
    for (int i = 0; !std::ranges::all_of(cluster_.hosts(Role::kStorage), keeps_none); ++i) {
      if (i == 300) return cluster_.evidence().problem("some links never close");
      cluster_.run_for(100ms);
    }
  }

  void erase_for_good() {
    const std::string& tag = workload_.tags()[0];
    if (workload_.mark_of(tag).empty()) return;
    // An earlier erasure at this tail would not cover the appends that have failed since.
    const SeqNum tail = insist(append_of(cluster_.tag_on(0, "audit"), "before the erasure")).seq;
    any_engine().erase_and_wait({tag, tail});
    // An abandoned append may land at any time, and an erasure rightly spares a later record.
    if (const std::vector<SeqNum> late = insist(Read{.tag = tag, .after = tail}).seqs(); !late.empty())
      any_engine().erase_and_wait({tag, late.back()});
    if (const std::string file = cluster_.find_on_disks(workload_.mark_of(tag)); sound() && !file.empty())
      cluster_.evidence().problem(tag, " is erased, but its data is in ", file);
  }

  // So that the answers come from disks, and from replicas that haven't given any yet.
  void lose_nodes() {
    const std::set<Address> corrupt = damage_.corrupt_loops();
    if (random_.chance(0.3)) cluster_.power_cycle_all();
    if (random_.chance(0.3)) any_engine().host().crash();
    cluster_.run_for(1ms);
    for (Host* engine : cluster_.hosts(Role::kEngine)) engine->boot();
    if (random_.chance(0.5)) return;
    for (size_t i = 0; i < count_spare_replicas(cluster_.state()); ++i)
      pick(random_, cluster_.nodes(Role::kStorage))->crash();
    // Some entry's only sound copy may be on a node that is down, so its shard may wait for that node.
    const std::set<Address> awaited = replicas_beyond_f(corrupt);
    for (const Node* node : cluster_.nodes(Role::kStorage)) {
      if (std::ranges::any_of(node->loops,
                              [&](const Host* loop) { return awaited.contains(loop->address()); }))
        cluster_.world().scheduler().after(2s, [node] { node->boot(); });
    }
  }

  // Those of the shards that have more than f corrupt or down.
  std::set<Address> replicas_beyond_f(const std::set<Address>& corrupt) {
    const auto failed = [&](Address loop) { return corrupt.contains(loop) || !cluster_.host_at(loop).up(); };
    std::set<Address> found;
    for (ShardId shard = 0; shard < cluster_.state().shard_count(); ++shard) {
      const auto& replicas = cluster_.state().shard(shard).replicas;
      const size_t count = std::ranges::count_if(replicas, failed);
      if (count > cluster_.state().f()) found.insert(replicas.begin(), replicas.end());
    }
    return found;
  }

  void read_back() {
    read_all("");
    const std::vector<std::string>& tags = workload_.tags();
    for (size_t i = 0; i < std::min(kMostTagsToRead, tags.size()) && sound(); ++i) read_all(tags[i]);
  }

  // A list with a prefix goes by what earlier ones have left in the replicas' memory.
  void check_prefix(const std::string& prefix) {
    const auto names_of = [&](const std::string& asked) {
      std::vector<std::string> names;
      for (const wire::HeldTag& held : any_engine().held(asked)) {
        if (held.tag.starts_with(prefix) || !asked.empty()) names.push_back(held.tag);
      }
      return names;
    };
    const std::vector<std::string> expected = names_of("");
    // A late attempt may still change a hold.
    if (names_of(prefix) != expected && names_of("") == expected && sound())
      cluster_.evidence().problem("the list of the held tags that begin with ", prefix, " is wrong");
  }

  void read_held() {
    std::vector<wire::HeldTag> all = any_engine().held();
    if (!all.empty()) check_prefix(all.back().tag.substr(0, 2));
    all.resize(std::min(kMostTagsToRead, all.size()));
    for (const wire::HeldTag& held : all) {
      if (held.records == 0 || !sound()) continue;
      Answer page = insist(Read{.tag = held.tag, .after = held.first - 1, .limit = 1});
      // The error for an erased record names the last of those that follow it in the range.
      if (page.error == wire::ErrorCode::kTrimmed && page.seq > held.first + 1) {
        const Answer alone =
            insist(Read{.tag = held.tag, .after = held.first - 1, .upto = held.first, .limit = 1});
        if (alone.error) page = alone;
      }
      const bool erased = page.error == wire::ErrorCode::kTrimmed && page.seq == held.first + 1 &&
                          !workload_.mark_of(held.tag).empty();
      if (sound() && !erased && page.seqs() != std::vector{held.first})
        cluster_.evidence().problem(held.tag, " is listed as held from ", held.first, ", but reads: ", page);
    }
  }

  // A tag gives up a record after each trim. An ID that it never had is free at once, also if it has the hash
  // of one that it gave up. The history shows whether that one stays taken for its window. It is free
  // once the tag is forgotten.
  void give_up_ids() {
    if (random_.chance(0.8)) return;
    const std::string tag = cluster_.tag_on(0, "giving up");
    const auto take = [&](const std::string& id) {
      const Answer answer = append_once(append_of(tag, id, {.hold = wire::HoldChange::kHold}));
      if (sound() && !answer.ok())
        cluster_.evidence().problem(tag, " refuses the free ID ", id, ": ", answer);
      return answer.seq;
    };
    const auto give_up = [&](SeqNum last) {
      insist(Trim{last + 1});
      insist(Release{.tag = tag, .before = last + 1, .upto = last});
    };
    const auto [first, twin] = cluster_.ids_with_one_hash();
    for (const std::string& id : {first, twin, std::string("third")}) {
      if (const SeqNum seq = take(id); sound()) give_up(seq);
    }
    const auto fill = [&] {
      return append_once(append_of(cluster_.tag_on(0, "audit"), text("filler", ++rounds_)));
    };
    for (size_t left = random_.below(8); left > 0 && sound(); --left) {
      if (const Answer filler = fill(); filler.ok()) insist(Trim{filler.seq + 1});
      cluster_.run_for(any_scale(random_, 1ms, 1s));
      append_once(append_of(tag, twin));
    }
    if (sound()) insist(Release{.tag = tag, .upto = insist(Read{.limit = 0}).upto});
    if (const Answer filler = fill(); sound() && filler.ok()) {
      any_engine().forget(filler.seq + 1);
      if (sound()) take(first);
    }
  }

  void forge_a_tombstone() {
    const Answer answer = insist(append_of(workload_.tags()[0], std::string(kErasedId)));
    if (sound() && answer.error != wire::ErrorCode::kInvalid)
      cluster_.evidence().problem("a tombstone can be appended: ", answer);
  }

  // The disks are over half full, so held records are copied forward in steps. The call has found one.
  void outlast_a_release() {
    if (random_.chance(0.95)) return;
    const std::string tag = cluster_.tag_on(0, "released");
    Append call = append_of(tag, "hold", {.hold = wire::HoldChange::kHold});
    insist(Trim{insist(call).seq + 1});
    call.since = cluster_.state().trims().before;
    if (!insist(call).duplicate) return;
    random_.chance(0.7) ? insist(append_of(tag, "end", {.hold = wire::HoldChange::kRelease}))
                        : insist(Release{tag});
    const auto fill = [&](size_t count, size_t size_bytes) {
      for (size_t i = 0; i < count && sound(); ++i)
        insist(append_of(cluster_.tag_on(0, "audit"), text("filler", ++rounds_),
                         {.data = std::string(size_bytes, 'f'), .hold = wire::HoldChange::kHold}));
    };
    fill(20, 100'000);
    for (Host* host : cluster_.hosts(Role::kStorage))
      host->disk().options.capacity_bytes = host->disk().folder().used_bytes() + 1'500'000;
    cluster_.run_for(1s);
    insist(Trim{cluster_.state().tail() + 1});
    fill(cluster_.options().id_grace_records, 1);
    for (size_t i = 0; i < 50 && sound(); ++i, cluster_.run_for(10ms)) {
      if (const Answer answer = any_engine().call(call); answer.ok())
        cluster_.evidence().problem("a late attempt is taken: ", call, " -> ", answer);
    }
  }

  // A new tag has nothing that a trim could have taken, so its append may be as slow as the window is long.
  void outlast_a_forgetting() {
    const std::string filler = cluster_.tag_on(0, "audit");
    if (random_.chance(0.7)) return;
    // The cluster's own State may hear of a trim later than its caller does.
    const Time dated_at = cluster_.world().now();
    const SeqNum date = insist(append_of(filler, "before the date")).seq + 1;
    insist(Trim{date});
    Append slow = append_of(cluster_.tag_on(0, "slow"), "first", {.if_last = SeqNum()});
    slow.since = date;
    insist(Trim{insist(append_of(filler, "after the date")).seq + 1, true});
    for (size_t i = 0; i <= cluster_.options().id_grace_records && sound(); ++i, cluster_.run_for(10ms))
      insist(append_of(filler, text("grace", i)));
    cluster_.run_for(200ms);
    const Answer answer = any_engine().insist(slow, wire::ErrorCode::kTrimmed);
    if (sound() && !answer.ok() && cluster_.world().now() < dated_at + cluster_.options().id_window)
      cluster_.evidence().problem("a new tag is refused: ", slow, " -> ", answer);
  }

  void read_all(const std::string& tag) {
    for (Read read{.tag = tag}; sound();) {
      const Answer page = insist(read);
      if (page.error == wire::ErrorCode::kTrimmed && page.seq - 1 > read.after) {
        read = {.tag = tag, .after = page.seq - 1};
      } else if (page.ok() && page.more && page.next > read.after) {
        read = next_page(read, page);
      } else {
        if (sound() && (!page.ok() || page.more))
          cluster_.evidence().problem("can't read on: ", read, " -> ", page);
        return;
      }
    }
  }

  SimCluster& cluster_;
  const Workload& workload_;
  const DamageBudget& damage_;
  Random& random_;
  size_t rounds_ = 0;
};

}  // namespace

void demand_progress(SimCluster& cluster, const Workload& workload, const DamageBudget& damage,
                     Random& random) {
  Audit(cluster, workload, damage, random).run();
}

void read_what_is_left(SimCluster& cluster, const Workload& workload) {
  constexpr Duration kPatience = 500ms;
  cluster.run_for(1s);
  Client& client = cluster.engine(0);
  const SeqNum kept = cluster.state().trims().before - 1;
  client.start(Read{.after = kept, .limit = wire::kMaxPageRecords}, kPatience);
  for (size_t i = 0; i < std::min(kMostTagsToRead, workload.tags().size()); ++i) {
    client.start(Read{.tag = workload.tags()[i], .after = kept}, kPatience);
    client.start(append_of(workload.tags()[i], "audit", {.if_last = SeqNum()}), kPatience);
  }
  for (const Append& append : workload.abandoned()) client.start(append, kPatience);
  cluster.run_until("answers or refusals", [&] { return client.in_flight() == 0; });
}

}  // namespace metalog::sim
