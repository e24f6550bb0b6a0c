# Certificates, and changing the secret

## The problem

In an operator's trial of b2aa64cc, an engineer could not be removed, `TENURE_USER=riskbatch` opened the production account, and every task could read the secret (known-43).
Changing the secret stranded the running jobs.

## The decisions

None of the options that lost was built. The reasons come from reading, unless a test is named.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a task is kept from the node's key | Root opens the file and passes it as standard input. The node makes itself undumpable, and refuses a file that its own user can open. | Landlock only allows, so hiding one folder means listing all its siblings up to `/`. A file that is replaced later, such as `/etc/resolv.conf`, would then be unreadable to ordinary tasks. The price of our choice is that a renewal must be written into the old file. |
| How `nodes()` and `tenure status` work in a task | The node signs the task's handshake over a Unix socket, with a key that may only look. | A short-lived key in a file could be carried away. Answering each question in the node would copy the commands' code. |
| Whose name a submitted script has | The node vouches for it with a certificate of one hour. It knows the script by the caller's process id and ancestors. | A signing key on the head makes every head an authority, which few sites' own authorities allow. A file or a ticket in the environment could be read by any task. The price is that a node's key can vouch for any user. |
| How the node's certificate signs another | It is checked as a leaf, and its key then serves as the trust anchor for that one certificate. | Making nodes real intermediates has the same trouble with sites' authorities. |
| Where a user's messages are checked | In the link and the head's lobby. The cores do not know of certificates. | Binding a driver's id to its name by a hash leaves 24 bits, since the launches of a submitted job share the other 40. |
| A task of an account that this node's policy closes to its user | The link waits. | Refusing would fence an honest driver for good whenever a node heard of a new policy a moment after it. |
| A running job whose user leaves its account | It is killed. | A check only at the start cannot tell a new job from an old one after a change of head. The price is that a head with a stale policy file can kill a job. |
| How open connections are revoked | Each frame checks a counter of changes, and the peer's chain is verified again only if that has moved. | A watcher for each connection would wake thousands of tasks for each change. |
| Which of two secrets is shown | Each end lists the keys that it accepts, in TLS's `certificate_authorities`, and the other picks one. | Always showing the first needs three steps, and cuts off a driver that has the old secret in a variable at the second. |

The new libraries are `rcgen` and `x509-parser`. Paths are verified by `rustls-webpki`, which rustls already used.

## Wrong guesses

- A driver whose secret had been removed was expected to say that no node answers. It did so in one run, and in the next it waited for a minute with no word. It now warns as soon as the head's key is wrong.

## What was run

- `tests/security/test_identity.py` and `test_changing_the_secret.py`, on real processes. They cover revocation, a new authority and a new secret under a job with no repeated task, and RSA and P-256 keys that `openssl` made under an intermediate.
- By hand, a head and a node as a user with no privilege, with root's files on standard input. A task could open neither the key nor their memory, and a submitted script ran in its user's name.
- Variants of the files. Of 24 of the policy, 11 of an identity and 11 of the authorities, none was misread, and each refusal named its cause.

## What was not run

- systemd itself, so `deploy/certificates.conf` is untried. Nor were standby heads or several machines tried with certificates.
- The head's checks of forged messages have no test of their own, since the real client stops earlier. The node's check of a task's name and account has a unit test.
- A handshake with certificates verifies two signatures at each end where the secret needs one. No fleet's start was timed.
