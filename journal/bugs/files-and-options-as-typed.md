# Files and options as people really make them

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** There were five small cases.

- A byte order mark became part of a password, in `hash-password` and in the HTTP password's file.
- A cluster file in another encoding got no line and no advice.
- `waybill config` panicked on a full disk.
- `--cache-keys 'a:*,b:*'` was silently one pattern.
- The chart rendered a region `no` as a YAML boolean.

**Cause.** None had been tried.

**Fix.** The mark is dropped, the errors name the cause, the comma gets a warning, and the chart quotes names.

**Test.** `crates/waybill/tests/command_line.rs`, and `config_reports_a_full_disk`. The chart's quoting and the HTTP password have none.
