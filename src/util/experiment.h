#pragma once
#include "util/experiment.h"
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>
// NAME=A,B in the environment alternates SWITCH(NAME, default) between A and B every 8.4 ms.
inline int g_phase = 0;
struct Switch {
  Switch(const char* name, long value) : values{value, value} {
    if (const char* text = getenv(name); text && sscanf(text, "%ld,%ld", values, values + 1) == 1) values[1] = values[0];
  }
  long values[2];
};
#define SWITCH(name, value) ([] { static const Switch s(#name, value); return s.values[g_phase]; }())
struct SizeHistogram {
  const char* name;
  long counts[65]{};
  ~SizeHistogram() {
    long total = 0;
    for (long count : counts) total += count;
    if (!getenv("HISTOGRAM")) return;
    fprintf(stderr, "%s %ld:", name, total);
    for (int i = 0; i < 65; ++i) if (counts[i] * 50 > total) fprintf(stderr, " %d:%ld%%", i, counts[i] * 100 / total);
    fprintf(stderr, "\n");
  }
};
#define COUNT(name, value) { static SizeHistogram h{name}; ++h.counts[std::min<long>(64, value)]; }
struct PhaseRecorder {
  void record_count(long time_ns, long call_count, long fragment_count) {
    if ((time_ns >> 23) == period) return;
    const long count = getenv("FRAGMENTS") ? fragment_count : call_count;
    if (count > last_count && long(rates.size() & 1) == (period & 1)) rates.push_back(1e3 * (count - last_count) / (time_ns - last_ns));
    if (count > last_count && getenv("STALL")) for (int i = 0; i < 10000; ++i) __builtin_ia32_pause();
    period = time_ns >> 23, last_count = count, last_ns = time_ns, g_phase = period & 1;
  }
  ~PhaseRecorder() {
    std::vector<double> a, b, r;
    for (size_t i = 4; i + 3 < rates.size(); i += 2) a.push_back(rates[i]), b.push_back(rates[i + 1]), r.push_back(rates[i + 1] / rates[i]);
    if (r.size() < 5) return;
    for (auto* v : {&a, &b, &r}) std::sort(v->begin(), v->end());
    const size_t n = r.size();
    fprintf(stderr, "  A %.3fM B %.3fM B/A median %.3f p10 %.3f p90 %.3f n=%zu\n", a[n / 2], b[n / 2], r[n / 2], r[n / 10], r[n * 9 / 10], n);
  }
  std::vector<double> rates;
  long period = 0, last_count = 0, last_ns = 0;
};
