# Accounts, priorities and caps

Behind a research job's tasks of 45 s, a job of weight 1,000 waited 42 s to start. Users chose their own weights, so ten drivers got
ten shares. Beside a batch, the slowest 1% of small requests took 1 s. [How jobs share a cluster](../docs/sharing.md) says what was built.
