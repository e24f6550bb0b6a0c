# Dividing the owner's work among threads

With hundreds of nodes, a driver's loop spent much of its time on its links: encoding, TLS and system calls.
The links beyond its first eight now run on up to three other threads (`link/control/mod.rs`). Its decisions stay on one thread.
