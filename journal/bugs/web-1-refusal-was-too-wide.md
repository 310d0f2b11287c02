# The refusal of web-1 was too wide

The first fix refused every repair that cancels an operation outside its scope. The fault suite then stopped: it tries a filter
together with cancellations on a few mailboxes, as the manual recommends, and got "nothing would be restored".

Changing the suite would have hidden a break of documented use. The refusal now applies only to a repair without a filter or
a rescan. A repair with a filter can therefore still list a cancellation that changes nothing in its scope.
