# R38: new weights from `get` were taken for the old ones (open)

Found by a tester, in the review of e9aff426. After `MODEL.coef_ = tenure.get(...)`, every evaluation had the first weights.

A view inside a library's object was known by its address alone, and the store had used that address again. The watch now has a weak
reference to the view, so it knows a new one and pins none. [R3](R3-what-a-pickle-would-contain.md) has the mechanism and its cost.

The tests are `read_into_a_model` in `tests/bugs/test_client.py`, and `a_view_is_let_go` in `tests/test_watch.py`.

## What is left

A reviewer found a regression. The kernel is asked about writes to the store's whole mapping, so the first native write to any view sends again each function that
mentions another view. Its tasks then lose what they had kept in their workers. No fix has been tried. The test is `a_native_write_to_another_view`.
