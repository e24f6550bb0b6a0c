# Progress

The three redesigns have landed in their first form. [The index](README.md) lists their entries, and [the known issues](../docs/known-issues.md) have what is open.
[The previous page](progress-to-b2aa64cc.md) has the state at b2aa64cc.
