#include "bench/load/results.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

#include "bench/load/checked_file.h"

namespace metalog::bench {
namespace {

constexpr Bytes kFileHeader = "metalog-bench 3\n";
constexpr size_t kMostExamples = 10;

template <class T>
void merge_each(std::vector<T>& into, const std::vector<T>& from) {
  into.resize(std::max(into.size(), from.size()));
  for (size_t i = 0; i < from.size(); ++i) into[i].merge(from[i]);
}

void add_each(Totals& into, const Totals& from) {
  std::vector<uint64_t> values;
  boost::pfr::for_each_field(from, [&](uint64_t value) { values.push_back(value); });
  boost::pfr::for_each_field(into, [&](uint64_t& value, size_t index) { value += values[index]; });
}

}  // namespace

void Latencies::merge(const Latencies& other) {
  append.merge(other.append);
  spanning_append.merge(other.spanning_append);
  read.merge(other.read);
  step.merge(other.step);
  cold_resume.merge(other.cold_resume);
}

void Window::merge(const Window& other) {
  focus.merge(other.focus);
  rest.merge(other.rest);
}

Latencies Window::all() const {
  Latencies both = rest;
  both.merge(focus);
  return both;
}

void TickCounts::merge(const TickCounts& other) {
  steps += other.steps;
  errors += other.errors;
  arrivals += other.arrivals;
  timely += other.timely;
  worst_append_us = std::max(worst_append_us, other.worst_append_us);
  worst_read_us = std::max(worst_read_us, other.worst_read_us);
  worst_focus_us = std::max(worst_focus_us, other.worst_focus_us);
  worst_rest_us = std::max(worst_rest_us, other.worst_rest_us);
}

void add_to(std::vector<NamedCount>& counts, std::string_view name, uint64_t value) {
  for (NamedCount& count : counts) {
    if (count.name != name) continue;
    count.value += value;
    return;
  }
  counts.push_back({std::string(name), value});
}

Status Results::merge(const Results& other) {
  if (identity != other.identity) return Failure{"the results are not of one run"};
  for (const uint64_t index : other.process_indexes) {
    if (std::count(process_indexes.begin(), process_indexes.end(), index) > 0) {
      return Failure{text("the results of process ", index, " are there twice")};
    }
  }
  process_indexes.insert(process_indexes.end(), other.process_indexes.begin(), other.process_indexes.end());
  duration_ns = std::max(duration_ns, other.duration_ns);
  add_each(totals, other.totals);
  merge_each(windows, other.windows);
  merge_each(timeline, other.timeline);
  for (const NamedCount& count : other.errors) add_to(errors, count.name, count.value);
  for (const NamedCount& count : other.server_cpu_us) add_to(server_cpu_us, count.name, count.value);
  for (const NamedCount& count : other.loop_busy_us) add_to(loop_busy_us, count.name, count.value);
  if (!disk) disk = other.disk;
  wrong_examples.insert(wrong_examples.end(), other.wrong_examples.begin(), other.wrong_examples.end());
  wrong_examples.resize(std::min(wrong_examples.size(), kMostExamples));
  if (first_error.empty()) first_error = other.first_error;
  return {};
}

void Results::note_wrong_answer(std::string description) {
  ++totals.wrong_answers;
  if (wrong_examples.size() < kMostExamples) wrong_examples.push_back(std::move(description));
}

uint64_t Results::error_count() const {
  uint64_t total = 0;
  for (const NamedCount& count : errors) total += count.value;
  return total;
}

Status Results::save(const std::string& path) const {
  return save_checked(path, kFileHeader, encoded(*this));
}

Result<Results> Results::load(const std::string& path) {
  return load_checked<Results>(path, kFileHeader, "a result file");
}

}  // namespace metalog::bench
