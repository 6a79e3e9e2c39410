# `crpc stats` printed invalid Prometheus text

**Found by** a model tester.

**Symptom.** With a quote in a method's name, `promtool` rejected the whole output.

**Cause.** The tool escaped the backslashes of text that the server had already escaped.

**Fix.** `print_metrics` keeps the server's escapes. It still replaces unprintable characters, in a form that is valid in a label.

**Cost.** None.

**Test.** `ToolTest.StatsKeepsTheEscapesOfPrometheusText`.
