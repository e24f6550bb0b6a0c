# Fuzzing the decoders

`make fuzz` runs one libFuzzer target for each decoder that reads a socket, a worker's channel or a disk. Each
starts from valid encodings, under AddressSanitizer and with overflow checks. An input is at most 16 KiB, and a
panic, an allocation of 4 MiB or a run of 10 s is a failure. Messages that decode must also survive being
written and read again. `make lint` compiles the targets on stable Rust, so they follow the code.

## Runs

Two runs of 10 minutes a target, side by side on a busy machine. The second went on from the first's corpus,
after the messages had changed and etcd had been added. In 119 million executions, nothing failed.

| Target | Decodes | First run | Second run | Edges covered |
|---|---|---|---|---|
| greeting | The first frame each way, a tunnel's included | 2,393,635 | 4,390,458 | 393 |
| control | A link's frames, through the ledger into batches | 1,518,605 | 4,617,627 | 1,701 |
| messages | A batch of messages | 1,790,105 | 5,332,850 | 2,643 |
| to_head | Node to head | 2,059,509 | 2,568,967 | 1,110 |
| from_head | Head to node, and `tenure status` | 1,427,098 | 3,714,902 | 1,571 |
| bulk | Bulk requests and headers | 1,805,458 | 3,242,849 | 225 |
| requests | Worker to node | 353,023 | 1,176,661 | 1,343 |
| replies | Node to worker | 402,567 | 1,124,739 | 1,445 |
| packets | Node and template, over a real socket | 8,473,981 | 19,389,614 | 198 |
| roster | The roster's records | 1,162,279 | 1,993,550 | 814 |
| etcd | etcd's answers |  | 8,068,433 | 1,924 |
| up_record | What `tenure up` records | 732,381 | 1,614,044 | 1,399 |
| value | A value's header and pieces | 5,610,782 | 20,092,799 | 443 |
| arguments | A call's arguments, and a program | 2,263,013 | 3,849,289 | 459 |
| pickle | The opcode walk that makes a digest | 2,420,266 | 5,261,221 | 411 |

Three targets came later, and have had one run of 10 minutes each. Nothing failed. The last was found missing by a
search of the crates for every call that decodes.

| Target | Decodes | Executions | Edges covered |
|---|---|---|---|
| inquiries | What a node is asked by `tenure explain`, `logs` and the dashboard, and its reports | 12,350,042 | 2,921 |
| visit | A request to the dashboard | 7,677,751 | 650 |
| logs | The files in which a node keeps what was printed | 33,707,227 | 156 |

All 18 ran for 10 minutes again on 5ffe0d1, 227 million times in all. Nothing failed.

## Findings

All three came from reading the decoders in order to write their targets. They were fixed, each with a test,
before the first run, so the fuzzers confirm the fixes and did not find them.

- **A batch that did not decode was a panic in the receiver.** It had been counted as received, so it could not
  be skipped either. Now it is decoded first. A bad one is never acknowledged: the connection is dropped with a
  warning, and the link makes no progress until one of the two nodes is replaced.
- **One byte that was not UTF-8 in the record of `tenure up` hid every process in it**, so `down` would have left
  the cluster running. Lines are now read one by one.
- **The readers of values and arguments trusted their lengths and counts**, and panicked on bad ones. They
  now return an error. They moved to `crates/codec`, because the native module cannot be linked without Python.

## What is not fuzzed

- TLS, HTTP, PEM, zip files and `pickle.loads`, which are other projects'.
- What the core, or a bulk transfer, does with a message that is well formed and untrue. Its sender knows the
  cluster's secret, and can run any code anyway. A broken invariant there is an assertion, as is a template whose
  program does not decode.
- A driver's requests to its own node. A worker's are attacked by `make fuzz-core` ([H35](bugs/H35-requests-that-stop-a-node.md)).
- The spill file has no structure to decode. Its bytes are checked against a checksum that is kept in memory. That
  goes for a pack of recipes too, which is decoded only after its check.
- What the kernel says in `/proc` and of a control group.
