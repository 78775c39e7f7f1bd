# Do mirrors, followers and helpers keep their promises?

## A crowd with no introducer

There a follower takes each dial by a member that it does not know for a newcomer's, and joins the mesh. It then dials further followers.
