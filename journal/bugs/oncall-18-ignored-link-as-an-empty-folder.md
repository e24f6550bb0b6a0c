# oncall-18: A link in ignored data arrived as an empty folder

A tester of the operator's tools found it at e592424b. It is a regression. Its kind is "wrong answer" (model-labelled).

**How it showed.** A script summed the files in `data/latest`, which git ignored, and succeeded with 0.

**The cause.** The folder of every inner link's target was sent, with none of its contents.

**The fix.** A link is left out if neither it nor its target's folder is sent, unless that folder is really empty.

**The test.** Run `pytest tests -k link_to_ignored_data`.
