package io.livemirror.core.thread;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hierarchical start-time fair queuing over {@link ResourceShare}s. The first element belongs to the account that has been charged
 * least for its weight. Not thread-safe.
 */
public final class FairQueue<E> {
    private final double maxCredit;
    private final Supplier<Queue<E>> queueFactory;
    private final Account root;

    /** The whole resource, a class, a resource group or a role. Only a role's has elements. */
    private final class Account {
        final @Nullable Account parent;
        final Map<Integer, Account> children = new LinkedHashMap<>();
        final Queue<E> elements = queueFactory.get();
        double weight = 1;
        /** The charges so far, divided by the weight. */
        double virtualTime;
        /** The highest virtual time at which a child has been served. */
        double childClock;
        /** Includes the descendants' elements. */
        int elementCount;

        Account(@Nullable Account parent) {
            this.parent = parent;
            virtualTime = -maxCredit;
        }

        Account getChild(int id, double childWeight) {
            Account child = children.computeIfAbsent(id, _ -> new Account(this));
            child.weight = childWeight;
            child.virtualTime = Math.max(child.virtualTime, childClock - maxCredit);
            return child;
        }

        boolean precedesSibling(Account other) {
            return virtualTime == other.virtualTime ? weight > other.weight : virtualTime < other.virtualTime;
        }

        void addElementCount(int count) {
            for (Account account = this; account != null; account = account.parent) {
                account.elementCount += count;
            }
        }

        @Nullable
        Account findFirstRole(Predicate<E> isEligible) {
            if (!elements.isEmpty()) {
                return isEligible.test(elements.element()) ? this : null;
            }
            Account first = null;
            Account firstChild = null;
            for (Iterator<Account> iterator = children.values().iterator(); iterator.hasNext(); ) {
                Account child = iterator.next();
                if (child.elementCount == 0) {
                    if (child.virtualTime < childClock - maxCredit) {
                        iterator.remove();
                    }
                } else if (firstChild == null || child.precedesSibling(firstChild)) {
                    Account role = child.findFirstRole(isEligible);
                    if (role != null) {
                        first = role;
                        firstChild = child;
                    }
                }
            }
            return first;
        }
    }

    /** An account of the default weight saves up to {@code maxCredit} while it is idle. {@code queueFactory} orders one role's elements. */
    public FairQueue(long maxCredit, Supplier<Queue<E>> queueFactory) {
        this.maxCredit = (double) maxCredit;
        this.queueFactory = queueFactory;
        root = new Account(null);
    }

    public int getSize() {
        return root.elementCount;
    }

    public void addElement(ResourceShare share, E element) {
        Account role = getRole(share);
        role.elements.add(element);
        role.addElementCount(1);
    }

    public boolean removeElement(ResourceShare share, E element) {
        Account role = getRole(share);
        boolean wasPresent = role.elements.remove(element);
        role.addElementCount(wasPresent ? -1 : 0);
        return wasPresent;
    }

    public @Nullable E peekFirst() {
        Account role = root.elementCount == 0 ? null : root.findFirstRole(_ -> true);
        return role == null ? null : role.elements.peek();
    }

    public @Nullable E pollFirst() {
        return pollFirst(_ -> true);
    }

    /** Skips the roles whose first element is not eligible. */
    public @Nullable E pollFirst(Predicate<E> isEligible) {
        Account role = root.elementCount == 0 ? null : root.findFirstRole(isEligible);
        if (role == null) {
            return null;
        }
        role.addElementCount(-1);
        for (Account account = role; account.parent != null; account = account.parent) {
            account.parent.childClock = Math.max(account.parent.childClock, account.virtualTime);
        }
        return role.elements.remove();
    }

    public void chargeCost(ResourceShare share, long cost) {
        for (Account account = getRole(share); account.parent != null; account = account.parent) {
            account.virtualTime += cost / account.weight;
        }
    }

    /** Returns whether an element of {@code first} would be served before one of {@code second}, and not because of a tie. */
    public boolean precedesShare(ResourceShare first, ResourceShare second) {
        Account firstAccount = getRole(first);
        Account secondAccount = getRole(second);
        while (firstAccount.parent != null
                && secondAccount.parent != null
                && firstAccount.parent != secondAccount.parent) {
            firstAccount = firstAccount.parent;
            secondAccount = secondAccount.parent;
        }
        return firstAccount.precedesSibling(secondAccount);
    }

    private Account getRole(ResourceShare share) {
        return root.getChild(share.classWeight(), share.classWeight())
                .getChild(share.groupId(), (double) share.groupWeight() / ResourceShare.DEFAULT_GROUP_WEIGHT)
                .getChild(share.roleId(), 1);
    }
}
