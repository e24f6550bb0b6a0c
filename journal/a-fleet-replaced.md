# A whole fleet is replaced under a nested job

## The question

Does a machine that vanishes, with no reset and no acknowledgement, leave every handle that its tasks have handed over readable?
A stopped process cannot show that, since its machine's kernel still answers. Issue 88 asks for one run on real machines.
The smallest cluster that has a wave of each kind is 20 machines of one core, 20 to replace them, and one for the head and the driver.
