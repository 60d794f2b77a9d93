#include "bench/load/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace metalog::bench {
namespace {

constexpr size_t kPrecisionBits = 6;
constexpr size_t kUnitBits = 7;  // The finest buckets are 128 ns wide.

size_t bucket_of(uint64_t ns) {
  const uint64_t units = ns >> kUnitBits;
  const size_t shift = std::bit_width(units >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (units >> shift);
}

double end_ms_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  const size_t leading = bucket - (shift << kPrecisionBits);
  return std::ldexp(static_cast<double>(leading + 1), static_cast<int>(shift + kUnitBits)) / 1e6;
}

}  // namespace

void Histogram::add(Duration duration) {
  const auto ns = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0));
  const size_t bucket = bucket_of(ns);
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  ++buckets[bucket];
  sum_us += (ns + 500) / 1000;
  max_ns = std::max(max_ns, ns);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t i = 0; i < other.buckets.size(); ++i) buckets[i] += other.buckets[i];
  sum_us += other.sum_us;
  max_ns = std::max(max_ns, other.max_ns);
}

uint64_t Histogram::count() const { return std::accumulate(buckets.begin(), buckets.end(), uint64_t{0}); }

double Histogram::mean_ms() const {
  return static_cast<double>(sum_us) / 1e3 / static_cast<double>(std::max<uint64_t>(count(), 1));
}

double Histogram::quantile_ms(double fraction) const {
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(count())));
  uint64_t passed = 0;
  for (size_t i = 0; i < buckets.size(); ++i) {
    passed += buckets[i];
    if (static_cast<double>(passed) >= rank) return std::min(end_ms_of(i), max_ms());
  }
  return 0;
}

}  // namespace metalog::bench
