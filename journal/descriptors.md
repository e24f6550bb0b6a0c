# Descriptors: sharing a process with the user's code

A driver's node runs in the user's process, and three ordinary things that programs do broke it.

**Closed standard streams.** The store became descriptor 1, and a library's output changed 2,300 bytes of a value.
Moving each new descriptor above 2 would miss those that libraries open for us, such as Tokio's. So closed streams are
opened as `/dev/null` instead, as Rust's and Go's runtimes do at start-up. A program can also close them after `init`,
and then sockets took their place, so the check is repeated before each descriptor that lasts. It is one `poll`.

**`SIGPIPE`.** Python ignores it, but command-line tools often restore the default. Tokio's plain writes suppress the
signal, and its vectored writes, which TLS uses, do not. Those now call `sendmsg` with `MSG_NOSIGNAL`. Blocking the
signal in our threads was rejected: `explain` writes on the caller's thread, and workers would inherit the mask.

**Forks.** A child kept its parent's listening socket, so the next driver on that port could not start. It kept the
connections too. Linux has no `FD_CLOFORK`, so a fork handler puts `/dev/null` in the place of each of our sockets.

- The handler knows a socket by its number and inode. A list of numbers alone would have to be updated at every close,
  some of which happen inside Tokio, and a stale entry would destroy one of the user's files.
- A lock keeps forks out of the moment between opening a socket and recording it.
- A node that stops also shuts its listening socket down, which frees the port whoever else still has it open.

A child still keeps the store, which its views need, and the lock on the node's folder. So a killed driver's folder is
removed only by a start that comes after its children have gone.
